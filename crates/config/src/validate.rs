//! Requirements that the schema's types cannot express.

use shadowtee_capture::SLOT_COUNT;

use crate::{Config, InvalidValue};

impl Config {
    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        let shard_count = self.cluster.shard_count;
        InvalidValue::check(
            (1..=SLOT_COUNT).contains(&shard_count),
            "cluster.shard_count",
            shard_count,
            format_args!("it must be from 1 to {SLOT_COUNT}"),
        )?;
        self.replay.validate()?;
        let max_sandbox_count = SLOT_COUNT / shard_count;
        InvalidValue::check(
            self.replay.sandboxes_per_shard <= max_sandbox_count,
            "replay.sandboxes_per_shard",
            self.replay.sandboxes_per_shard,
            format_args!("it must be at most {max_sandbox_count}"),
        )?;
        for (role, name) in self.list_nodes() {
            // A name becomes a directory, a command argument and a metric label.
            let is_valid = name.starts_with(|first: char| first.is_ascii_alphanumeric())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
            let requirement =
                "a node's name must start with a letter or digit, and contain only those and - _ .";
            InvalidValue::check(is_valid, role, name, requirement)?;
        }
        for (name, address) in
            self.controllers.iter().filter_map(|(name, node)| Some((name, node.ui_listen?)))
        {
            InvalidValue::check(
                address.ip().is_loopback(),
                format_args!("controller.{name}.ui_listen"),
                address,
                "the UI is plain HTTP, so it must be a loopback address; reach it through a tunnel or a TLS proxy",
            )?;
        }
        self.capture.validate()?;
        self.compare.validate()?;
        self.egress.validate()?;
        self.storage.validate()?;
        for (name, gateway) in &self.gateways {
            gateway.proxy.validate(&format!("gateway.{name}"))?;
        }
        for (name, recorder) in &self.recorders {
            recorder.proxy.validate(&format!("recorder.{name}"))?;
            recorder.forward.validate(&format!("recorder.{name}"))?;
        }
        if let Some(database) = &self.database {
            database.validate()?;
        }
        for (name, service) in &self.services {
            service.validate(&format!("service.{name}"))?;
        }
        self.validate_references()
    }

    fn validate_references(&self) -> Result<(), InvalidValue> {
        for (key, name) in
            [("candidate", &self.replay.candidate), ("control", &self.replay.control)]
        {
            if let Some(name) = name {
                InvalidValue::check(
                    self.services.contains_key(name),
                    format_args!("replay.{key}"),
                    name,
                    format_args!("there is no [service.{name}] section"),
                )?;
            }
        }
        let gateway_agents =
            self.gateways.iter().map(|(name, node)| ("gateway", name, &node.agent));
        let recorder_agents =
            self.recorders.iter().map(|(name, node)| ("recorder", name, &node.agent));
        for (role, name, agent) in gateway_agents.chain(recorder_agents) {
            InvalidValue::check(
                self.agents.contains_key(agent),
                format_args!("{role}.{name}.agent"),
                agent,
                format_args!("there is no [agent.{agent}] section"),
            )?;
        }
        Ok(())
    }
}
