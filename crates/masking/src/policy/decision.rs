//! `[decision.NAME]`: one action for fields of several sections.

use std::collections::BTreeMap;

use serde::Deserialize;
use shadowtee_config::InvalidValue;

use super::file::{PolicyFile, Section, check_result};

type SelectorsBySection = BTreeMap<String, Vec<String>>;

/// The list of a section that receives a decision's selectors.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListName {
    Keep,
    KeepSensitive,
    Tokenize,
    Redact,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DecisionTable {
    action: ListName,
    #[serde(default)]
    shared: Vec<String>,
    #[serde(default)]
    inbound: SelectorsBySection,
    #[serde(default)]
    outbound: SelectorsBySection,
    #[serde(default)]
    table: SelectorsBySection,
}

impl PolicyFile {
    /// Moves the selectors of each decision to their sections. A section's own rule for a selector wins.
    pub fn expand_decisions(&mut self) -> Result<(), InvalidValue> {
        let mut decisions = std::mem::take(&mut self.decision);
        for (name, decision) in &mut decisions {
            self.visit_sections(name, decision, |section, _, selectors| {
                selectors.retain(|selector| !section.has_action_for(selector));
            })?;
        }
        // Two decisions with one selector stay in conflict, which `parse_rules` reports.
        for (name, decision) in &mut decisions {
            self.visit_sections(name, decision, |section, list_name, selectors| {
                section.get_list(list_name).append(selectors);
            })?;
        }
        Ok(())
    }

    fn visit_sections(
        &mut self,
        name: &str,
        decision: &mut DecisionTable,
        visit: impl Fn(&mut Section, ListName, &mut Vec<String>),
    ) -> Result<(), InvalidValue> {
        visit(&mut self.shared, decision.action, &mut decision.shared);
        for (table, selectors) in &mut decision.table {
            visit(self.table.entry(table.clone()).or_default(), decision.action, selectors);
        }
        for (direction, sections, routes) in [
            ("inbound", &mut self.inbound, &mut decision.inbound),
            ("outbound", &mut self.outbound, &mut decision.outbound),
        ] {
            for (route, selectors) in routes {
                let section = sections.get_mut(route).ok_or("the route needs a section of its own");
                let key = format!("decision.{name}.{direction}");
                visit(check_result(section, &key, route)?, decision.action, selectors);
            }
        }
        Ok(())
    }
}
