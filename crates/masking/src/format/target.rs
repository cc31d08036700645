//! Request targets, and the URLs in `Location`.

use shadowtee_capture::Request;

use super::percent::{Dialect, write_encoded};
use crate::error::Result;
use crate::fields::SampledFields;
use crate::policy::{PathSegment, Route};
use crate::walker::Walker;

impl<'a> Walker<'a> {
    /// Appends the masked form of a path and query that `route` matches.
    pub(crate) fn write_target(
        &mut self,
        route: Option<&'a Route>,
        target: &str,
        output: &mut String,
    ) -> Result<()> {
        let root = self.policy.create_cursor(route);
        let (path, query) =
            target.split_once('?').map_or((target, None), |(path, query)| (path, Some(query)));
        let parameters = self.enter_root(root, "path");
        let mut templates = route.into_iter().flat_map(|route| &route.pattern.segments);
        let mut template = None;
        for (index, segment) in path.split('/').enumerate() {
            if index > 0 {
                output.push('/');
                template = templates.next().or(template);
            }
            let (prefix, name, suffix) = match template {
                None => {
                    write_encoded(segment, Dialect::PATH, output, |text, output| {
                        self.mask_text(text, false, output)
                    })?;
                    continue;
                }
                Some(PathSegment::Literal(_)) => {
                    output.push_str(segment);
                    continue;
                }
                Some(PathSegment::Parameter { prefix, name, suffix }) => {
                    (prefix.as_str(), name, suffix.as_str())
                }
                Some(PathSegment::Rest(name)) => ("", name, ""),
            };
            output.push_str(prefix);
            self.descend(|walker| {
                let field = walker.enter_field(parameters, name);
                let value = &segment[prefix.len()..segment.len() - suffix.len()];
                write_encoded(value, Dialect::PATH, output, |text, output| {
                    walker.mask_value(field, text, output)
                })
            })?;
            output.push_str(suffix);
        }
        if let Some(query) = query {
            output.push('?');
            let cursor = self.enter_root(root, "query");
            self.write_query_string(cursor, query, output)?;
        }
        Ok(())
    }

    /// Like [`Self::write_url`], for a leaf of a document that is being masked.
    pub(crate) fn write_nested_url(&mut self, url: &str, output: &mut String) -> Result<()> {
        self.count_nested_bytes(url.len())?;
        let (outer_path, outer_log) = (std::mem::take(&mut self.path), self.log.take());
        let result = self.descend(|walker| walker.write_url(url, output));
        (self.path, self.log) = (outer_path, outer_log);
        result
    }

    /// Appends `url` masked as the target of the `GET` request that follows it, so that the two
    /// stay equal.
    pub(crate) fn write_url(&mut self, url: &str, output: &mut String) -> Result<()> {
        let (direction, authority) = self.base;
        let (reference, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
        let mut request = Request {
            method: "GET".into(),
            authority: authority.into(),
            target: reference.into(),
            ..Request::default()
        };
        let scheme =
            ["https://", "http://"].into_iter().find(|scheme| reference.starts_with(scheme));
        if let Some(scheme) = scheme {
            let rest = &reference[scheme.len()..];
            let (host, target) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
            (request.authority, request.target) = (host.into(), target.into());
            output.push_str(scheme);
            self.write_authority(host, output)?;
        }
        let leaf_count = self.get_samples().map_or(0, |samples| samples.leaves.len());
        self.write_target(self.policy.find_route(direction, &request), &request.target, output)?;
        // The parameters of `url` are fields of its own route, and not of this exchange's.
        if let Some(samples) = self.get_samples() {
            samples.leaves.truncate(leaf_count);
        }
        self.write_text(fragment, false, output)
    }

    fn get_samples(&mut self) -> Option<&mut SampledFields> {
        self.log.as_mut()?.samples.as_mut()
    }
}
