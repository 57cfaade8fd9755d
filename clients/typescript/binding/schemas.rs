//! Describes the values that cross the binding. `build.js` makes TypeScript's types of this.

use quorate_client_core::Changes;
use quorate_client_core::surface::{Review, Write};
use quorate_protocol::Reports;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::reply::{Committees, Event, Items, NetworkView, Opened};
use schemars::generate::SchemaSettings;
use std::ffi::{CString, c_char};

#[unsafe(no_mangle)]
extern "C" fn schemas() -> *const c_char {
    let mut generator = SchemaSettings::draft2020_12()
        .with(|settings| settings.definitions_path = "/components/schemas".into())
        .into_generator();
    generator.subschema_for::<(Write, Review, Changes, Certificate, Chain, RosterHistory)>();
    generator.subschema_for::<(Committees, Event, Items, NetworkView, Opened, Reports)>();
    let json = serde_json::to_vec(generator.definitions()).expect("schemas serialise");
    CString::new(json).expect("JSON has no NUL").into_raw()
}
