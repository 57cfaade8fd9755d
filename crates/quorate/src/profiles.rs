//! `profiles.toml`: a cluster file and a key, saved under a name.

use crate::files::{self, Version};
use anyhow::Result;
use quorate_rules::Name;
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

impl Profiles {
    const FILE: &str = "profiles.toml";

    pub fn load(home: &Path) -> Result<Self> {
        let path = home.join(Self::FILE);
        if path.exists() { files::read_toml(&path) } else { Ok(Self::default()) }
    }

    pub fn save(&self, home: &Path) -> Result<()> {
        files::write(&home.join(Self::FILE), toml::to_string(self)?)
    }

    pub fn get(&self, name: Name) -> Result<&Profile> {
        self.profiles.get(&name).ok_or_else(|| {
            crate::exit::usage(format!("there is no profile {name}; see `quorate profile list`"))
        })
    }
}
