//! Applies `extends` in `[service.NAME]`.

use std::collections::BTreeMap;

use toml::{Table, Value};

use crate::{InvalidValue, ServiceConfig};

/// Completes each of `services` that extends another. `text` is the file from which they were parsed.
pub(crate) fn apply_inheritance(
    services: &mut BTreeMap<String, ServiceConfig>,
    text: &str,
) -> Result<(), InvalidValue> {
    let document: Table = text.parse().expect("`text` has been parsed before");
    for (name, service) in services.iter_mut().filter(|(_, service)| service.extends.is_some()) {
        let (sections, mut chain) = (&document["service"], vec![name.as_str()]);
        let mut merged_section = sections[name].clone();
        while let Some(Value::String(parent)) = sections[chain[chain.len() - 1]].get("extends") {
            let check = |is_valid, requirement: &str| {
                let key = format_args!("service.{}.extends", chain[chain.len() - 1]);
                InvalidValue::check(is_valid, key, parent, requirement)
            };
            check(sections.get(parent).is_some(), "no [service.NAME] section has that name")?;
            check(!chain.contains(&parent.as_str()), "that section extends this one")?;
            add_missing_keys(&mut merged_section, &sections[parent]);
            chain.push(parent);
        }
        *service = merged_section.try_into().expect("each key has been parsed in its own section");
        service.extends = None;
    }
    Ok(())
}

/// Merges tables key by key. Any other value of `target`, an array too, stays as it is.
fn add_missing_keys(target: &mut Value, defaults: &Value) {
    if let (Value::Table(target), Value::Table(defaults)) = (target, defaults) {
        for (key, default) in defaults {
            match target.get_mut(key) {
                Some(value) => add_missing_keys(value, default),
                None => drop(target.insert(key.clone(), default.clone())),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    fn parse_services(text: &str) -> Result<BTreeMap<String, ServiceConfig>, InvalidValue> {
        let mut config: Config = toml::from_str(text).unwrap();
        apply_inheritance(&mut config.services, text)?;
        config.validate().map(|()| config.services)
    }

    #[test]
    fn a_version_inherits_each_key_that_it_lacks() {
        let services = parse_services(
            "[service]
             v1 = { command = ['a', 'b'], port = 80, environment = { A = '1', B = '1' }, process.jobs.command = ['j'] }
             v2 = { extends = 'v1', environment.B = '2', process.jobs.environment.A = '3' }
             next = { extends = 'v2', command = ['c'] }",
        )
        .unwrap();
        let [main, jobs] = &services["next"].list_processes()[..] else { panic!("{services:?}") };
        assert_eq!((&main.command[..], main.port), (&["c".to_owned()][..], Some(80)));
        assert_eq!(Vec::from_iter(main.environment.values()), ["1", "2"]);
        assert_eq!((&jobs.command[..], jobs.port), (&["j".to_owned()][..], None));
        assert_eq!(Vec::from_iter(jobs.environment.values()), ["3", "2"]);
        assert_eq!(services["v1"].environment["B"], "1");
    }

    #[test]
    fn an_invalid_section_is_named() {
        for (text, expected) in [
            ("service.b.extends = 'c'", "`service.b.extends` has the value \"c\", but no [service"),
            ("service.b.extends = 'b'", "that section extends this one"),
            ("service.b.extends = 'c'\nservice.c.extends = 'b'", "`service.c.extends`"),
            ("egress.service.b.extends = 'a'", "only a [service.NAME] section"),
            ("service.a.process.p.port = 81", "`service.a.process.p.command`"),
            ("service.a.process.p = { command = ['p'], port = 80 }", "another process"),
            ("service.a.process.p = { command = ['p'], readiness_path = '/' }", "`port` is not"),
        ] {
            let text = format!("service.a.command = ['a']\nservice.a.port = 80\n{text}");
            let message = parse_services(&text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
