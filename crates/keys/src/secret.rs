//! Private key files. We read PKCS#8, OpenSSH and SEC1, and write PKCS#8.

use crate::error::{Problem, Result, about};
use crate::{pem, public, text, unnamed_curve};
use pkcs8::der::{Decode, Tag, Tagged, asn1::AnyRef, pem::LineEnding};
use pkcs8::{AssociatedOid, EncryptedPrivateKeyInfoRef, PrivateKeyInfoRef, pkcs5::pbes2};
use quorate_crypto::{Algorithm, KeyError, SecretKey};
use ssh_key::private::{EcdsaKeypair, KeypairData};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

/// PBKDF2 rather than scrypt, which OpenSSL refuses to run above 32 MiB.
const PBKDF2_ROUNDS: u32 = 600_000;

/// Reads a private key file. `passphrase` is called only if the key is encrypted.
pub fn read_secret_key(
    path: impl AsRef<Path>,
    passphrase: impl FnOnce() -> io::Result<String>,
) -> Result<SecretKey> {
    let path = path.as_ref();
    let passphrase = || passphrase().map(Zeroizing::new).map_err(Problem::NoPassphrase);
    about(path.display(), || parse(&text::read_key_bytes(File::open(path)?)?, passphrase))
}

trait Passphrase: FnOnce() -> Result<Zeroizing<String>, Problem> {}
impl<F: FnOnce() -> Result<Zeroizing<String>, Problem>> Passphrase for F {}

fn parse(contents: &[u8], passphrase: impl Passphrase) -> Result<SecretKey, Problem> {
    if public::parse_public_key(contents).is_ok() {
        return Err(Problem::PublicForSecret);
    } else if public::is_der(contents) {
        return from_der(contents, passphrase);
    }
    let block = pem::key_block(text::decode(contents)?)?.ok_or(Problem::NoSecretKey)?;
    match block.label {
        "PRIVATE KEY" => from_pkcs8(&block.bytes()?),
        "ENCRYPTED PRIVATE KEY" => from_encrypted_pkcs8(&block.bytes()?, passphrase),
        "EC PRIVATE KEY" => from_sec1(&block.bytes()?),
        "OPENSSH PRIVATE KEY" => from_openssh(&block.bytes()?, passphrase),
        _ => Err(KeyError::UnknownAlgorithm.into()),
    }
}

/// With no label to go by, the form is told from the types of the first fields.
fn from_der(der: &[u8], passphrase: impl Passphrase) -> Result<SecretKey, Problem> {
    let fields = Vec::<AnyRef>::from_der(der).unwrap_or_default();
    match fields.iter().map(Tagged::tag).collect::<Vec<_>>()[..] {
        [Tag::Integer, Tag::Sequence, Tag::OctetString, ..] => from_pkcs8(der),
        [Tag::Sequence, Tag::OctetString] => from_encrypted_pkcs8(der, passphrase),
        [Tag::Integer, Tag::OctetString, ..] => from_sec1(der),
        [Tag::Integer, Tag::Integer, ..] => Err(KeyError::UnknownAlgorithm.into()),
        _ => Err(Problem::NoSecretKey),
    }
}

fn from_pkcs8(der: &[u8]) -> Result<SecretKey, Problem> {
    match PrivateKeyInfoRef::try_from(der) {
        Ok(info) if unnamed_curve::is_used_by(&info.algorithm) => {
            unnamed_curve::secret_key(info.private_key.as_bytes())
        }
        Ok(info) if info.algorithm.parameters_oid() == Ok(p256::NistP256::OID) => {
            let inner = sec1::EcPrivateKey::try_from(info.private_key.as_bytes()).ok();
            Ok(match inner.and_then(|it| without_sign(it.private_key)) {
                Some(scalar) => SecretKey::from_bytes(Algorithm::P256, scalar)?,
                None => SecretKey::from_pkcs8_der(der)?,
            })
        }
        _ => Ok(SecretKey::from_pkcs8_der(der)?),
    }
}

/// Some tools write a P-256 scalar as a signed number, which may put a zero before its 32 bytes.
fn without_sign(scalar: &[u8]) -> Option<&[u8]> {
    scalar.strip_prefix(&[0]).filter(|it| it.len() == 32)
}

fn from_encrypted_pkcs8(der: &[u8], passphrase: impl Passphrase) -> Result<SecretKey, Problem> {
    let sealed =
        EncryptedPrivateKeyInfoRef::try_from(der).map_err(|_| Problem::UnsupportedCipher)?;
    sealed.encryption_algorithm.pbes2().ok_or(Problem::UnsupportedCipher)?;
    // The format has no check value, so a wrong passphrase shows only as bad padding or bad DER.
    let plain = sealed.decrypt(&*passphrase()?).map_err(|_| Problem::WrongPassphrase)?;
    from_pkcs8(plain.as_bytes())
}

fn from_sec1(der: &[u8]) -> Result<SecretKey, Problem> {
    let key = sec1::EcPrivateKey::try_from(der).ok();
    match key.and_then(|key| Some((key.parameters?.named_curve()?, key.private_key))) {
        Some((p256::NistP256::OID, scalar)) => {
            Ok(SecretKey::from_bytes(Algorithm::P256, without_sign(scalar).unwrap_or(scalar))?)
        }
        Some(_) => Err(KeyError::UnknownAlgorithm.into()),
        None => unnamed_curve::secret_key(der),
    }
}

fn from_openssh(bytes: &[u8], passphrase: impl Passphrase) -> Result<SecretKey, Problem> {
    let mut file = ssh_key::PrivateKey::from_bytes(bytes)
        .map_err(|why| public::unsupported(&why).unwrap_or(KeyError::DamagedSecret.into()))?;
    let public = public::from_openssh(file.public_key().key_data())?;
    if file.is_encrypted() {
        file = file.decrypt(&*passphrase()?).map_err(|_| Problem::WrongPassphrase)?;
    }
    let secret: &[u8] = match file.key_data() {
        KeypairData::Ed25519(pair) => pair.private.as_ref(),
        KeypairData::Ecdsa(EcdsaKeypair::NistP256 { private, .. }) => private.as_slice(),
        _ => return Err(KeyError::DamagedSecret.into()),
    };
    let key = SecretKey::from_bytes(public.algorithm(), secret)?;
    if key.public_key() == public { Ok(key) } else { Err(KeyError::DamagedSecret.into()) }
}

/// Where the public half of the key at `path` goes: `a.key` has `a.pub`, and any other name
/// gains `.pub`.
pub fn public_key_path(path: impl AsRef<Path>) -> PathBuf {
    let path = path.as_ref();
    let stem =
        if path.extension() == Some("key".as_ref()) { &path.with_extension("") } else { path };
    let mut name = stem.as_os_str().to_owned();
    name.push(".pub");
    name.into()
}

/// Writes `key` to `path` for its owner's eyes only, and its public half to the path returned.
/// If either file exists, nothing is changed.
pub fn write_secret_key(
    path: impl AsRef<Path>,
    key: &SecretKey,
    passphrase: Option<&str>,
) -> Result<PathBuf> {
    let path = path.as_ref();
    let public_path = public_key_path(path);
    about(path.display(), || create(path, 0o600, &to_pem(key, passphrase)))?;
    about(public_path.display(), || {
        create(&public_path, 0o644, &format!("{}\n", key.public_key()))
    })
    .inspect_err(|_| drop(fs::remove_file(path)))?;
    Ok(public_path)
}

fn to_pem(key: &SecretKey, passphrase: Option<&str>) -> Zeroizing<String> {
    let encode = || -> pkcs8::Result<_> {
        let der = key.to_pkcs8_der();
        let info = PrivateKeyInfoRef::try_from(der.as_slice())?;
        let (document, label) = match passphrase {
            None => (info.try_into()?, "PRIVATE KEY"),
            Some(passphrase) => {
                let mut random = [[0; 16]; 2];
                getrandom::fill(random.as_flattened_mut()).expect("the system supplies randomness");
                let [salt, iv] = random;
                let cipher =
                    pbes2::Parameters::generate_pbkdf2_sha256_aes256cbc(PBKDF2_ROUNDS, &salt, iv)?;
                (info.encrypt_with_params(cipher, passphrase)?, "ENCRYPTED PRIVATE KEY")
            }
        };
        Ok(document.to_pem(label, LineEnding::LF)?)
    };
    encode().expect("a valid key has an encoding")
}

/// Creates a file, durably and with its final mode from the start, or leaves nothing behind.
fn create(path: &Path, mode: u32, contents: &str) -> Result<(), Problem> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, mode);
    let mut file = match options.write(true).create_new(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return Err(Problem::Exists),
        opened => opened?,
    };
    let mut fill = || {
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    Ok(fill().inspect_err(|_| drop(fs::remove_file(path)))?)
}
