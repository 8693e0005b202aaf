//! The keys that an administrator gives an edge.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header of a request that carries proof that the holder of `authority/ca.key` asks for it.
pub const ENDORSEMENT_HEADER: &str = "driftwood-endorsement";

/// All that one edge needs to link, to serve and to seal, or the parts of that which are new. It is secret.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Credentials {
    /// `edges/N/key.pem`: its private key, its certificate, and any that introduce the authority.
    pub key: String,
    /// `ca.pem`: the authority whose certificates may link.
    pub ca: String,
    /// `edges/N/seal.key`: a secret on each line. The charter says which seals, and which still open.
    pub seal: String,
}

impl Credentials {
    /// What an endorsement of them is made over.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("text serializes")
    }
}
