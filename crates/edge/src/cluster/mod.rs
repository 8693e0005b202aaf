//! A cluster's files and keys.
//!
//! ```text
//! cluster.toml     who is where, and the public key that checks tokens   every edge needs it
//! ca.pem           the only certificate that edges and clients trust     every edge needs it
//! edges/N/         cert.pem, key.pem, seal.key, standing                 only edge N needs it
//! authority/       ca.key, token.key, and a spare from each restore      no edge needs it
//! operator.toml    a profile: URLs, the CA and an operator's token       no edge needs it
//! data/N/          edge N's database, unless it is told another place
//! ```

mod application;
mod certificates;
mod credentials;
mod file;
mod folder;
mod names;
mod ports;
mod replace_after;
mod rotation;
mod standing;
mod token;

pub use crate::tls::is_endorsed;
pub use crate::tokens::{KeySet, TokenError, TokenVerifier};
pub(crate) use certificates::{
    distant_introductions_in, endorsement_name, fingerprint, generation_named, oldest_chain_in,
    seat_name,
};
pub(crate) use credentials::{good_seal_keys, new_seal_key};
pub use driftwood_api::{Credentials, ENDORSEMENT_HEADER, Profile};
pub use file::{Addresses, ClusterFile};
pub use folder::{ClusterError, ClusterFolder};
pub use replace_after::ReplaceAfter;
pub use rotation::{NewKey, Rotation};
pub(crate) use standing::Standing;
pub(crate) use token::LEEWAY_S;
pub use token::{ADMINISTRATOR_ROLE, Claims, MONITOR_ROLE, OPERATOR_ROLE, TokenSigner};
