//! The `layout` of a signed value, and the `message` that its signature covers.

/// A placeholder, written `{name}`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Field {
    Signature,
    Payload,
    Timestamp,
    Name,
    Method,
    Url,
    Target,
    Form,
    Body,
    Header(String),
}

/// Literal text with placeholders.
#[derive(Debug)]
pub struct Template {
    /// Each field, after the literal that precedes it.
    fields: Vec<(String, Field)>,
    suffix: String,
}

/// The fields of a signed value. A field that the layout lacks is empty.
#[derive(Clone, Copy, Default)]
pub struct Parts<'t> {
    pub payload: &'t str,
    pub timestamp: &'t str,
    pub signature: &'t str,
}

impl<'t> Parts<'t> {
    fn get_mut(&mut self, field: &Field) -> &mut &'t str {
        match field {
            Field::Payload => &mut self.payload,
            Field::Timestamp => &mut self.timestamp,
            _ => &mut self.signature,
        }
    }
}

impl Template {
    /// The error is the requirement that `text` violates.
    pub fn parse(mut text: &str) -> Result<Self, &'static str> {
        const PLACEHOLDERS: &str = "the placeholders are {signature}, {payload}, {timestamp}, \
            {name}, {method}, {url}, {target}, {form}, {body} and {header.NAME}";
        let mut fields = Vec::new();
        while let Some((literal, rest)) = text.split_once('{') {
            let name;
            (name, text) = rest.split_once('}').ok_or(PLACEHOLDERS)?;
            let field = match name {
                "signature" => Field::Signature,
                "payload" => Field::Payload,
                "timestamp" => Field::Timestamp,
                "name" => Field::Name,
                "method" => Field::Method,
                "url" => Field::Url,
                "target" => Field::Target,
                "form" => Field::Form,
                "body" => Field::Body,
                _ => Field::Header(
                    name.strip_prefix("header.").ok_or(PLACEHOLDERS)?.to_ascii_lowercase(),
                ),
            };
            fields.push((literal.into(), field));
        }
        Ok(Self { fields, suffix: text.into() })
    }

    /// Like [`Self::parse`], for a template that [`Self::split`] can invert.
    pub fn parse_layout(text: &str) -> Result<Self, &'static str> {
        let layout = Self::parse(text)?;
        let is_valid = |(index, (literal, field)): (usize, &(String, Field))| {
            matches!(field, Field::Signature | Field::Payload | Field::Timestamp)
                && (index == 0 || !literal.is_empty())
                && layout.fields[..index].iter().all(|(_, other)| other != field)
        };
        match layout.fields.iter().enumerate().all(is_valid) {
            true => Ok(layout),
            false => Err("it may have {signature}, {payload} and {timestamp}, each at most once \
                and with text between them"),
        }
    }

    pub fn has_field(&self, expected: &Field) -> bool {
        self.fields.iter().any(|(_, field)| field == expected)
    }

    /// Passes the literals to `write`, and the fields to `write_field`, in order.
    pub fn render<T>(
        &self,
        output: &mut T,
        write: impl Fn(&mut T, &str),
        mut write_field: impl FnMut(&mut T, &Field),
    ) {
        for (literal, field) in &self.fields {
            write(output, literal);
            write_field(output, field);
        }
        write(output, &self.suffix);
    }

    /// Returns the value that has `parts` in this layout.
    pub fn join(&self, mut parts: Parts) -> String {
        let mut output = String::new();
        self.render(&mut output, String::push_str, |output, field| {
            output.push_str(parts.get_mut(field));
        });
        output
    }

    /// Splits `text` by this layout. The payload may contain any separator. Without a payload,
    /// the text after the last field is dropped: it lists signatures made with other secrets.
    pub fn split<'t>(&self, text: &'t str) -> Option<Parts<'t>> {
        let mut parts = Parts::default();
        let mut rest = text.strip_prefix(&self.fields.first()?.0)?;
        for (index, (_, field)) in self.fields.iter().enumerate() {
            if *field == Field::Payload {
                rest = rest.strip_suffix(&self.suffix)?;
                for (literal, field) in self.fields[index + 1..].iter().rev() {
                    (rest, *parts.get_mut(field)) = rest.rsplit_once(literal)?;
                }
                parts.payload = rest;
                break;
            }
            (*parts.get_mut(field), rest) = match self.fields.get(index + 1) {
                Some((literal, _)) => rest.split_once(literal)?,
                None if !self.suffix.is_empty() => rest.split_once(&self.suffix)?,
                None => rest.split_once([',', ';', ' ']).unwrap_or((rest, "")),
            };
        }
        Some(parts)
    }
}
