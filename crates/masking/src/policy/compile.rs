//! Compiles a policy file and its presets.

use std::collections::BTreeMap;
use std::sync::Arc;

use shadowtee_config::InvalidValue;

use super::descriptors::Descriptors;
use super::file::{PolicyFile, Scope, Section, check_result};
use super::preset::PresetVersion;
use super::version::read_version;
use super::{
    ANY_TABLE, Automaton, Compiled, Direction, KeyTemplate, KnownNames, Level, Route, RoutePattern,
    Rule, RuleSet, Version,
};
use crate::signature::{DJANGO_AUTH_HASH_KEY, Scheme, compile_schemes};

type Result<T> = std::result::Result<T, InvalidValue>;

const SHARED_SECTION: &str = "shared";

struct Compiler<'a> {
    file: &'a PolicyFile,
    names: Arc<KnownNames>,
    /// In order of precedence, each with the name of its preset.
    preset_routes: Vec<(&'a str, Route)>,
}

pub fn compile_file(file: &PolicyFile, text: &str) -> Result<Compiled> {
    for name in file.preset_hosts.keys() {
        let is_provider = name != "http" && file.presets.contains(name);
        let requirement = "it must be a provider's preset that `presets` lists";
        InvalidValue::check(is_provider, "preset_hosts", name, requirement)?;
    }
    let mut presets = Vec::new();
    let mut names = KnownNames { version: read_version(text), ..file.collect_names() };
    let signature_schemes = compile_schemes(&file.signature)?;
    names.keys.extend(signature_schemes.iter().flat_map(Scheme::list_cookie_names).cloned());
    names.keys.extend((!signature_schemes.is_empty()).then(|| DJANGO_AUTH_HASH_KEY.into()));
    for name in &file.presets {
        let preset = PresetVersion::read_marker(text)
            .load_preset(name)
            .ok_or("the presets are http, stripe and twilio");
        let preset = check_result(preset, "presets", name)?;
        names.hosts.extend(preset.collect_names().hosts);
        presets.push((name, preset));
    }

    let mut compiler = Compiler { file, names: names.into(), preset_routes: Vec::new() };
    let mut shared_rules = file.shared.parse_rules("shared", Scope::Shared, Level::Shared)?;
    for (name, preset) in presets {
        let rules = preset.shared.parse_rules(name, Scope::Shared, Level::Preset)?;
        match preset.outbound.is_empty() {
            true => shared_rules.extend(rules),
            false => compiler.add_preset_routes(name, &preset, rules)?,
        }
    }
    compiler.preset_routes.sort_by_cached_key(|(_, route)| route.pattern.get_precedence());
    let routes = compiler.compile_routes()?;
    let empty = compiler.compile_rules(String::new(), Vec::new(), &Section::default())?;
    Ok(Compiled {
        text: String::new(),
        signature_schemes,
        descriptors: Descriptors::extract(&file.descriptor_sets, text)?,
        has_operation_routes: file.graphql_operation_routes,
        known_hosts: file.known_hosts.clone(),
        shared: compiler.compile_rules(SHARED_SECTION.into(), shared_rules, &file.shared)?,
        tables: compiler.compile_tables()?,
        redis_keys: compiler.compile_redis_keys()?,
        empty: empty.automaton.clone(),
        undeclared: compiler.apply_strict_keys(empty).automaton,
        names: compiler.names,
        routes: routes
            .into_iter()
            .chain(compiler.preset_routes.into_iter().map(|it| it.1))
            .collect(),
    })
}

impl<'a> Compiler<'a> {
    fn add_preset_routes(
        &mut self,
        name: &'a str,
        preset: &PolicyFile,
        rules: Vec<Rule>,
    ) -> Result<()> {
        let rules = self.compile_rules(String::new(), rules, &preset.shared)?;
        for text in preset.outbound.keys() {
            let pattern = check_result(RoutePattern::parse(text), name, text)?;
            let hosts = match self.file.preset_hosts.get(name) {
                Some(hosts) => hosts.iter().map(|host| Some(host.to_ascii_lowercase())).collect(),
                None => vec![pattern.host.clone()],
            };
            for host in hosts {
                let is_host =
                    host.as_ref().is_none_or(|host| !host.is_empty() && !host.contains(['/', ' ']));
                let key = format_args!("preset_hosts.{name}");
                InvalidValue::check(
                    is_host,
                    key,
                    host.as_deref().unwrap_or_default(),
                    "it must be HOST[:PORT]",
                )?;
                let (pattern, rules) = (RoutePattern { host, ..pattern.clone() }, rules.clone());
                let route =
                    Route { direction: Direction::Outbound, pattern, rules, is_derived: true };
                self.preset_routes.push((name, route));
            }
        }
        Ok(())
    }

    /// Returns the file's routes in order of precedence.
    fn compile_routes(&self) -> Result<Vec<Route>> {
        let (mut routes, mut derived_routes) = (BTreeMap::new(), Vec::new());
        let file = self.file;
        for (direction, sections) in
            [(Direction::Inbound, &file.inbound), (Direction::Outbound, &file.outbound)]
        {
            for (text, section) in sections {
                let name = format!("{direction}.\"{text}\"");
                let pattern =
                    check_result(RoutePattern::parse(text), &direction.to_string(), text)?;
                let rules = section.parse_rules(&name, Scope::Route(&pattern), Level::Specific)?;
                let build_route = |pattern: RoutePattern, preset: Option<&Route>, is_derived| {
                    let inherited = preset.iter().flat_map(|route| &route.rules.rules);
                    let rules = rules.iter().chain(inherited).cloned().collect();
                    let rules = self.compile_rules(name.clone(), rules, section)?;
                    let rules = self.apply_strict_keys(rules);
                    Ok(Route { direction, pattern, rules, is_derived })
                };
                let mut presets = self.preset_routes.iter().filter(|(_, route)| {
                    route.direction == direction && route.pattern.matches_path(&pattern.template)
                });
                // A section for many hosts has the preset's rules only on the provider's.
                for (_, preset) in presets.clone() {
                    if let Some(host) = &preset.pattern.host
                        && pattern.host.as_ref().is_none_or(|own| own.starts_with('*'))
                        && pattern.matches_authority(host)
                    {
                        let pattern = RoutePattern { host: Some(host.clone()), ..pattern.clone() };
                        derived_routes.push(build_route(pattern, Some(preset), true)?);
                    }
                }
                let preset = presets.find(|(name, route)| {
                    route.pattern.matches_authority(pattern.host.as_deref().unwrap_or_default())
                        || (pattern.has_loopback_host() && !file.preset_hosts.contains_key(*name))
                });
                let precedence = (direction, pattern.get_precedence());
                let route = build_route(pattern.clone(), preset.map(|(_, route)| route), false)?;
                if let Some(other) = routes.insert(precedence, route) {
                    let requirement = format!("[{}] matches the same requests", other.rules.name);
                    InvalidValue::check(false, direction, text, requirement)?;
                }
            }
        }
        for route in derived_routes {
            routes.entry((route.direction, route.pattern.get_precedence())).or_insert(route);
        }
        Ok(routes.into_values().collect())
    }

    fn compile_tables(&self) -> Result<BTreeMap<String, RuleSet>> {
        let mut tables = BTreeMap::new();
        for (table, section) in &self.file.table {
            let name = format!("table.\"{table}\"");
            let level = if table == ANY_TABLE { Level::Shared } else { Level::Specific };
            let rules = section.parse_rules(&name, Scope::Table, level)?;
            let is_unambiguous = !self.file.table.contains_key(&format!("public.{table}"));
            let requirement = format!("`public.{table}` is the same table");
            InvalidValue::check(is_unambiguous, "table", table, requirement)?;
            let rules = self.apply_strict_keys(self.compile_rules(name, rules, section)?);
            tables.insert(table.trim_start_matches("public.").to_owned(), rules);
        }
        Ok(tables)
    }

    fn compile_redis_keys(&self) -> Result<Vec<(KeyTemplate, RuleSet)>> {
        let mut sections = Vec::new();
        for (text, section) in &self.file.redis {
            let name = format!("redis.\"{text}\"");
            let template = check_result(KeyTemplate::parse(text), "redis", text)?;
            let (scope, level) = match text == ANY_TABLE {
                true => (Scope::RedisKey(None), Level::Shared),
                false => (Scope::RedisKey(Some(&template)), Level::Specific),
            };
            let rules = section.parse_rules(&name, scope, level)?;
            sections.push((template, self.compile_rules(name, rules, section)?));
        }
        sections.sort_by_key(|(template, _)| std::cmp::Reverse(template.literal_text.len()));
        Ok(sections)
    }

    /// Under `strict_keys`, treats the route or table of `rules` as if it had `known_keys`. A provider's
    /// route is exempt, because its SDK needs more keys than a sample shows.
    fn apply_strict_keys(&self, mut rules: RuleSet) -> RuleSet {
        if self.names.has_strict_keys
            && self.names.version >= Version::V8
            && !rules.automaton.is_provider_route
        {
            Arc::make_mut(&mut rules.automaton).has_key_list = true;
        }
        rules
    }

    fn compile_rules(&self, name: String, rules: Vec<Rule>, section: &Section) -> Result<RuleSet> {
        let known_keys = section.known_keys.clone();
        let automaton = Automaton::compile(&rules, self.names.clone(), known_keys.is_some());
        let automaton = automaton.ok_or("it has too many overlapping wildcards");
        let mut automaton = check_result(automaton, &name, &format!("{} rules", rules.len()))?;
        let mut decisions = rules.iter().filter_map(|rule| rule.decision.as_ref());
        automaton.is_provider_route =
            name != SHARED_SECTION && decisions.any(|decision| decision.level == Level::Preset);
        Ok(RuleSet { name, rules, known_keys, automaton: automaton.into() })
    }
}
