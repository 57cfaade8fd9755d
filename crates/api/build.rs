//! Compiles the protocol with `protox`, so that building needs no `protoc`.

use prost::Message;
use std::{env, error::Error, fs, path::Path};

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
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["quorate/v1/quorate.proto"], ["proto"])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), files.encode_to_vec())?;
    let server_dir = Path::new(&env::var("OUT_DIR")?).join("server");
    fs::create_dir_all(&server_dir)?;
    tonic_prost_build::configure()
        .build_client(false)
        .out_dir(server_dir)
        .extern_path(".quorate.v1", "crate::pb")
        .extern_path(".quorate.v1.RequestBatch", "crate::batch::Requests")
        .extern_path(".quorate.v1.ResponseBatch", "crate::batch::Responses")
        .compile_fds(files.clone())?;
    let builder = tonic_prost_build::configure()
        .build_transport(false)
        .bytes(".")
        .extern_path(".quorate.v1.TaggedRequest", "crate::pb::TaggedRequest")
        .extern_path(".quorate.v1.NoticeBatch", "crate::pb::NoticeBatch");
    BOXED
        .iter()
        .fold(builder, |builder, field| builder.boxed(format!(".quorate.v1.{field}")))
        .compile_fds(files)?;
    Ok(())
}
