//! `profiles.toml`: a cluster file and a key, saved under a name.

use crate::files::{self, Version};
use anyhow::{Result, ensure};
use quorate_crypto::Hash;
use quorate_protocol::Name;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profiles {
    version: Version,
    /// The profile used when none is named.
    pub current: Option<Name>,
    pub profiles: BTreeMap<Name, Profile>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub cluster: Option<PathBuf>,
    pub key: Option<String>,
}

impl Profile {
    /// Without a signer command's arguments, which may hold a PIN.
    pub fn redacted(&self) -> Self {
        Self { key: self.key.as_deref().map(quorate_keys::redact), ..self.clone() }
    }
}

impl Profiles {
    const FILE: &str = "profiles.toml";
    /// In a comment, so that release 0.2.0 can still read the file.
    const CHECKSUM: &str = "# Delete this line if you edit the file. Checksum: ";

    fn checksum(&self) -> Result<String> {
        Ok(Hash::of(toml::to_string(self)?.as_bytes()).to_string())
    }

    pub fn load(home: &Path) -> Result<Self> {
        let path = home.join(Self::FILE);
        if !path.exists() {
            return Ok(Self::default());
        }
        let text = quorate_keys::read_text(&path)?;
        let profiles: Self = quorate_keys::parse_toml(&path, &text)?;
        if let Some(stated) = text.lines().find_map(|line| line.strip_prefix(Self::CHECKSUM)) {
            let path = path.display();
            ensure!(
                stated.trim() == profiles.checksum()?,
                "{path} is damaged; if you edited it, delete its checksum's line"
            );
        }
        Ok(profiles)
    }

    /// To be held from before they are loaded until they are saved.
    pub fn lock(home: &Path) -> Result<std::fs::File> {
        files::create_at_home(home)?;
        files::lock(home)
    }

    pub fn save(&self, home: &Path) -> Result<()> {
        let text = format!("{}\n{}{}\n", toml::to_string(self)?, Self::CHECKSUM, self.checksum()?);
        let path = home.join(Self::FILE);
        quorate_node::private::restrict(&path)?;
        files::write_at_home(&path, text)
    }

    pub fn get(&self, name: Name) -> Result<&Profile> {
        self.profiles.get(&name).ok_or_else(|| {
            crate::exit::usage(format!("there is no profile {name}; see `quorate profile list`"))
        })
    }
}
