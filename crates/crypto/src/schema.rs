//! How hashes, signatures and keys appear in the OpenAPI description.

use crate::{Hash, PublicKey, Signature};
use std::borrow::Cow;

/// Describes a `fixed_bytes!` type as a string of hex digits. The caller depends on `schemars`.
#[macro_export]
macro_rules! hex_schema {
    ($name:ident, $len:expr) => {
        impl ::schemars::JsonSchema for $name {
            fn schema_name() -> ::std::borrow::Cow<'static, str> {
                stringify!($name).into()
            }
            fn json_schema(_: &mut ::schemars::SchemaGenerator) -> ::schemars::Schema {
                let pattern = format!("^[0-9a-fA-F]{{{}}}$", $len * 2);
                ::schemars::json_schema!({"type": "string", "pattern": pattern})
            }
        }
    };
}

hex_schema!(Hash, 32);

impl schemars::JsonSchema for Signature {
    fn schema_name() -> Cow<'static, str> {
        "Signature".into()
    }
    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({"type": "string", "pattern": "^[0-9a-fA-F]{128,}$"})
    }
}

impl PublicKey {
    /// A regular expression for a key as it is printed.
    pub const PATTERN: &str = "ed25519:[0-9a-f]{64}|p256:0[23][0-9a-f]{64}|passkey:0[23][0-9a-f]{80}|ethereum:[0-9a-f]{40}";
}

impl schemars::JsonSchema for PublicKey {
    fn schema_name() -> Cow<'static, str> {
        "PublicKey".into()
    }
    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({"type": "string", "pattern": format!("^({})$", Self::PATTERN)})
    }
}
