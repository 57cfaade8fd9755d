//! Compiles the protocol with `protox`, so that building needs no `protoc`.

use prost::Message;
use protox::prost_reflect::{DescriptorPool, Kind, MessageDescriptor};
use std::{env, error::Error, fs, path::PathBuf};

/// Rare and large cases, kept out of line so that a vote and its reply stay small.
const BOXED: &[&str] = &[
    "Request.kind.open",
    "Request.kind.propose",
    "Request.kind.found",
    "Request.kind.order",
    "Reply.kind.committee",
    "Reply.kind.decision",
    "Reply.kind.proposal",
    "Reply.kind.chain",
    "Reply.kind.certificate",
    "Reply.kind.network",
    "Reply.kind.fleet",
    "Request.kind.outcomes",
    "Request.kind.report",
    "Request.kind.enact",
    "Reply.kind.reports",
    "Reply.kind.attestation",
    "Reply.kind.listing",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let files = protox::compile(["quorate/v1/quorate.proto"], ["proto"])?;
    fs::write(out.join("descriptors.bin"), files.encode_to_vec())?;
    let pool = DescriptorPool::from_file_descriptor_set(files.clone())?;
    for name in ["Request", "InboxQuery"] {
        let message = pool.get_message_by_name(&format!("quorate.v1.{name}")).ok_or(name)?;
        fs::write(out.join(format!("{name}.fields")), fields(&message))?;
    }
    let builder = tonic_prost_build::configure()
        .build_transport(false)
        .build_server(cfg!(feature = "plain-server"))
        .bytes(".")
        .extern_path(".quorate.v1.TaggedRequest", "crate::pb::TaggedRequest")
        .extern_path(".quorate.v1.NoticeBatch", "crate::pb::NoticeBatch");
    BOXED
        .iter()
        .fold(builder, |builder, field| builder.boxed(format!(".quorate.v1.{field}")))
        .compile_fds(files)?;
    Ok(())
}

/// The fields of a message that are lists or hold any, as `src/convert/lists.rs` reads them.
fn fields(message: &MessageDescriptor) -> String {
    let each = message.fields().filter_map(|field| {
        let inner = field.kind().as_message().map_or("&[]".into(), fields);
        let item = match field.kind() {
            _ if !field.is_list() && inner == "&[]" => return None,
            _ if !field.is_list() => "()".into(),
            Kind::Message(item) => format!("pb::{}", item.name()),
            Kind::Bytes | Kind::String => "Bytes".into(),
            Kind::Uint32 => "u32".into(),
            _ => "u64".into(),
        };
        let (number, name, is_packed) = (field.number(), field.name(), field.is_packed());
        // The parts of a rule hold no key, and a name may take three bytes, so they get more room.
        let is_of_rule = name == "rules" || ["Rule", "Clause"].contains(&message.name());
        let size = format!("size_of::<{item}>(){}", if is_of_rule { " / 3" } else { "" });
        Some(format!("Field({number}, {name:?}, {size}, {is_packed}, {inner}),"))
    });
    format!("&[{}]", String::from_iter(each))
}
