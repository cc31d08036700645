//! The action `generalize`.

use shadowtee_masking::{ColumnType, Policy};

use crate::{assert_body, create_masker, mask_body, mask_request};

const JSON: &str = "application/json";
const POLICY: &str = r#"
    shared.generalize = { "body.**.lat" = 0.01, "body.at" = 0.05, "body.e7" = 100000, "query.near" = 0.01 }
    table.stores.generalize.position = 0.01
"#;

#[test]
fn rounds_numbers_and_lists_of_coordinates_to_the_grid() {
    for (body, expected) in [
        (r#"{"lat":51.50735,"x":{"lat":"-0.12776"}}"#, r#"{"lat":51.51,"x":{"lat":"-0.13"}}"#),
        (r#"{"lat":[51,50.999,-0.004,5.1507e1,null]}"#, r#"{"lat":[51,51.0,0.0,51.51,null]}"#),
        (
            r#"{"at":"POINT(-0.1277 51.5373)","e7":515073509}"#,
            r#"{"at":"POINT(-0.15 51.55)","e7":515100000}"#,
        ),
    ] {
        assert_eq!(mask_body(POLICY, JSON, body), expected);
        // A service that returns the value returns what production's answer has.
        assert_eq!(mask_body(POLICY, JSON, expected), expected);
    }
    let masked = mask_request(POLICY, "GET /?near=51.5073,-0.1277", &[], b"").unwrap();
    assert_eq!(masked.target, "/?near=51.51,-0.13");
}

#[test]
fn tokenizes_anything_else_in_a_generalized_field() {
    let template =
        r#"{"lat":["«12 Marine Terrace»","«+44 7700 900123»",«4111111111111111»,{"flat":«1234»}]}"#;
    assert_body(POLICY, JSON, template);
}

#[test]
fn rounds_numeric_point_and_geometry_columns() {
    let encode_line = |coordinates: [f64; 4]| {
        let points = coordinates.map(|value| hex::encode_upper(value.to_le_bytes())).concat();
        format!("0102000020E610000002000000{points}")
    };
    let lines =
        [[-0.1277, 51.5073, -3.1883, 55.9533], [-0.13, 51.51, -3.19, 55.95]].map(encode_line);
    let other = |name: &str| ColumnType::Other(name.into());
    for (column_type, value, expected) in [
        (ColumnType::Numeric, "51.507350", Some("51.51")),
        (ColumnType::Numeric, "NaN", Some("NaN")),
        (other("point"), "(51.5073,-0.1277)", Some("(51.51,-0.13)")),
        (other("geography"), &lines[0], Some(&*lines[1])),
        (other("geometry"), &lines[0][..40], Some("POINT(0 0)")),
        (other("hstore"), "\"name\"=>\"Ann\"", None),
    ] {
        let mut masker =
            create_masker(POLICY).create_column_masker("public", "stores", "position", column_type);
        let mut output = String::new();
        let result = masker.mask_value(value, &mut output);
        assert_eq!(result.ok().map(|()| &*output), expected);
    }
}

#[test]
fn refuses_a_grid_that_is_not_positive() {
    for grid in ["0", "-0.01", "nan", "inf"] {
        let error = Policy::parse(&format!("shared.generalize.'body.lat' = {grid}")).unwrap_err();
        let message = std::error::Error::source(&error).unwrap().to_string();
        assert!(message.contains("shared.generalize.\"body.lat\""), "{message}");
    }
}
