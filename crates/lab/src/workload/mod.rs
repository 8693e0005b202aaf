//! Workloads: a TOML file, and the plan of every draw that it fixes. See `workloads/README.md`.
//!
//! Nothing here knows how Driftwood works, so the same plan can be played against any system.

mod alias;
pub(crate) mod draws;
mod edits;
mod faults;
mod file;
mod links;
mod phones;
mod plan;
mod shorten;
mod targeting;
mod traffic;

pub use edits::{Campaign, CampaignId, Change, ContractId, PayloadId, PlannedEdit, Row};
pub use faults::{FaultKind, PlannedFault};
pub use file::{Workload, WorkloadError};
pub use links::{Cuts, PlannedLink};
pub use phones::{PhoneId, PlannedPhone, PlannedSync};
pub use plan::{Overrides, Plan};
pub use targeting::{GameId, Targeting};
