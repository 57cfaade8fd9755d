//! The one payload of a decision to pay.

use crate::{Address, Amount};
use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_TRANSFER_BYTES: usize = 512;

/// An order to pay, written as `{"type":"transfer/1","amount":"20 ETH","to":"0x…"}`.
///
/// It gives the address and not its name, so that no change of policy can send it elsewhere.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transfer {
    /// What the recipient gets. The vault pays the fee besides.
    pub amount: Amount,
    /// The recipient.
    pub to: Address,
}

/// Why a payload that claims to be a transfer is none.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the transfer is malformed: {0}")]
pub struct TransferError(String);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    r#type: String,
    amount: Amount,
    to: Address,
}

impl Transfer {
    const TYPE: &str = "transfer/1";

    /// Returns `None` for a payload that does not have `"transfer/1"` in it, and so claims to be no transfer.
    pub fn parse(payload: &[u8]) -> Option<Result<Self, TransferError>> {
        let claim = format!("\"{}\"", Self::TYPE);
        let claims = payload.windows(claim.len()).any(|it| it == claim.as_bytes());
        claims.then(|| Self::read(payload).map_err(TransferError))
    }

    fn read(payload: &[u8]) -> Result<Self, String> {
        if payload.len() > MAX_TRANSFER_BYTES {
            return Err(format!("it has over {MAX_TRANSFER_BYTES} bytes"));
        }
        // With an escape, a screen that shows the raw text could show another amount than is paid.
        let is_plain =
            |it: &u8| *it != b'\\' && (it.is_ascii_graphic() || it.is_ascii_whitespace());
        if !payload.trim_ascii_start().starts_with(b"{") || !payload.iter().all(is_plain) {
            return Err("it must be a JSON object in plain ASCII, with no escapes".into());
        }
        let Written { r#type, amount, to } =
            serde_json::from_slice(payload).map_err(|why| why.to_string())?;
        if r#type != Self::TYPE {
            return Err(format!("its `type` must be \"{}\"", Self::TYPE));
        }
        Ok(Self { amount, to })
    }

    /// The payload of a decision to make it.
    pub fn payload(&self) -> Vec<u8> {
        let written =
            Written { r#type: Self::TYPE.into(), amount: self.amount.clone(), to: self.to };
        serde_json::to_vec(&written).expect("it has only texts")
    }
}

/// In words, for a reader who has no policy to name the address.
impl fmt::Display for Transfer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.amount, self.to)
    }
}
