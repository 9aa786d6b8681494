//! An incarnation's secrets, in memory.

use anyhow::{Context, Result};
use commonware_utils::sync::Mutex;
use septet_replica::secrets::Vault;
use std::collections::BTreeMap;
use zeroize::Zeroizing;

#[derive(Default)]
pub struct MemoryVault(pub Mutex<BTreeMap<String, Vec<u8>>>);

impl Vault for MemoryVault {
    fn list(&self) -> Result<Vec<String>> {
        Ok(self.0.lock().keys().cloned().collect())
    }

    fn read(&self, name: &str) -> Result<Zeroizing<Vec<u8>>> {
        let secret = self.0.lock().get(name).cloned();
        secret.map(Zeroizing::new).with_context(|| format!("there is no secret {name}"))
    }

    fn write(&self, name: &str, secret: &[u8]) -> Result<()> {
        self.0.lock().insert(name.into(), secret.into());
        Ok(())
    }

    fn erase(&self, name: &str) -> Result<()> {
        self.0.lock().remove(name).map(drop).with_context(|| format!("there is no secret {name}"))
    }
}
