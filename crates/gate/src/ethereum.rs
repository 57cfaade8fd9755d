//! The one kind of transaction that the gate builds: a transfer of the coin or of an ERC-20 token, by EIP-1559.

use crate::{AssetKey, Token};
use alloy_consensus::transaction::RlpEcdsaEncodableTx;
use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_primitives::{Signature, TxKind, U256, keccak256};
use anyhow::{Context, Result};
use k256::ecdsa::{self, RecoveryId, VerifyingKey};
use quorate_gate_api::{Cost, Fees, TransactionHash};
use quorate_policy::Address;

/// The selector of `transfer(address,uint256)`.
const TRANSFER: [u8; 4] = [0xa9, 0x05, 0x9c, 0xbb];

/// The account of a key.
pub fn address_of(key: &VerifyingKey) -> Address {
    let point = key.to_sec1_point(false);
    Address(alloy_primitives::Address::from_raw_public_key(&point.as_bytes()[1..]).into_array())
}

/// Returns the signed transaction, and its hash.
pub(crate) fn sign(
    token: &dyn Token,
    key: &AssetKey,
    Cost { movement, gas, .. }: Cost,
    nonce: u64,
    fees: Fees,
) -> Result<(Vec<u8>, TransactionHash)> {
    let units = U256::from(movement.units);
    let (to, value, input) = match movement.token {
        None => (movement.to, units, Vec::new()),
        Some(contract) => {
            let call = [&TRANSFER[..], &[0; 12], &movement.to.0, &units.to_be_bytes::<32>()];
            (contract, U256::ZERO, call.concat())
        }
    };
    let transaction = TxEip1559 {
        chain_id: movement.chain,
        nonce,
        gas_limit: gas,
        max_fee_per_gas: fees.most,
        max_priority_fee_per_gas: fees.tip,
        to: TxKind::Call(to.0.into()),
        value,
        access_list: Default::default(),
        input: input.into(),
    };
    let digest = transaction.signature_hash().0;
    // Ethereum takes only the lower of the two values of `s`, and needs the parity that a token leaves out.
    let signature = ecdsa::Signature::from_slice(&token.sign(key.genesis, &digest)?)?.normalize_s();
    let recovery = RecoveryId::trial_recovery_from_prehash(&key.public, &digest, &signature)
        .with_context(|| format!("the token's signature is not by the key of {}", key.vault))?;
    let mut raw = Vec::new();
    let signature = Signature::from_bytes_and_parity(&signature.to_bytes(), recovery.is_y_odd());
    transaction.eip2718_encode(&signature, &mut raw);
    let hash = TransactionHash(keccak256(&raw).0);
    Ok((raw, hash))
}
