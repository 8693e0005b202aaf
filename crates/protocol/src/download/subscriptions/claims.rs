//! The claims for which a device's tables were fetched, if policies confine them.
//!
//! An application may start with another token. Its views must then go on showing what was derived for the old one.

use driftwood_flow::Claims;

use crate::{Storage, storage::Space, stored};

const CLAIMS: &[u8] = &[26];

/// One that cannot be read is passed over, since the edges' rows can be shown instead.
pub(super) fn load(disk: &mut dyn Storage, subject: &str) -> Option<Claims> {
    let record = disk.get(&Space::Views.key(&[CLAIMS]))?;
    let (role, json): (String, String) = stored::decode(&record).ok()?;
    Some(Claims::from_json(subject, serde_json::from_str(&json).ok()?).in_role(&role))
}

pub(super) fn save(disk: &mut dyn Storage, claims: &Claims) {
    let json = serde_json::Value::from(claims.named().cloned().unwrap_or_default());
    disk.put(&Space::Views.key(&[CLAIMS]), &stored::encode(&(claims.role(), json.to_string())));
}
