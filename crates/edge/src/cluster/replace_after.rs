//! The setting `replace-after`, as people type and read it.

use std::{fmt, str::FromStr, time::Duration};

use driftwood_protocol::Settings;

/// The silence after which an edge's ledgers go to other edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplaceAfter {
    /// `None` for never.
    pub seconds: Option<u32>,
}

impl FromStr for ReplaceAfter {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "never" {
            return Ok(Self { seconds: None });
        }
        let least = Settings::REPLACE_AFTER_MIN_S;
        match humantime::parse_duration(text).map(|time| u32::try_from(time.as_secs())) {
            Ok(Ok(seconds)) if seconds >= least => Ok(Self { seconds: Some(seconds) }),
            Ok(Ok(_)) => Err(format!("it must be at least {least}s, or `never`")),
            Ok(Err(_)) => Err("that is too long; say `never`".into()),
            Err(_) => Err("give a time with its unit, such as 30s, 10m or 2h, or `never`".into()),
        }
    }
}

impl fmt::Display for ReplaceAfter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.seconds {
            Some(seconds) => humantime::format_duration(Duration::from_secs(seconds.into())).fmt(f),
            None => f.write_str("never"),
        }
    }
}
