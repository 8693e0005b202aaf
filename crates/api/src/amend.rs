//! How a charter is merged.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

/// The options of `POST /v1/charter`.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AmendQuery {
    /// Take a new SQL file even if one of its joins is too large for the present data.
    pub force: bool,
    /// Make the checks, and merge nothing.
    pub dry_run: bool,
}

impl AmendQuery {
    /// For passing on a charter that an edge gave. Its SQL file is in force already.
    pub const RELAY: Self = Self { force: true, dry_run: false };
}

/// An operator's word that a date has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DateConfirmation {
    /// Today in UTC, as `YYYY-MM-DD`.
    pub date: String,
}
