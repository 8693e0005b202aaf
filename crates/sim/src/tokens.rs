//! Phones whose roles and claims keep changing, under write policies.
//!
//! Each token forbids some writes that the one before allowed. The verdict still requires every write
//! that a phone has saved to count, exactly once.

use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use driftwood_flow::{App, Claims, RelationId, TallyOp};
use driftwood_protocol::{
    Caller, SyncRequest,
    device::{DeviceError, Identity},
};
use rand::RngExt;

use super::{
    phones::Phone,
    schema::{APP, relation},
    world::World,
};

/// What these histories add to each SQL file. A `guest` reads as a `phone` does, and writes less.
pub(super) const POLICIES: &str = "
    GRANT ALL ON impressions, probes TO guest;
    GRANT SELECT ON budget, best, liked, shown, campaigns, tracers, live, ads, sizes, known, pairs TO guest;
    GRANT SELECT ON both_ways TO guest WITH UNMATCHED ROWS;
    CREATE POLICY own ON impressions FOR INSERT TO phone, guest
    WITH CHECK (id % 3 <> (auth.jwt()->>'barred')::BIGINT);
    CREATE POLICY own ON probes FOR INSERT TO phone, guest
    WITH CHECK (id % 3 <> (auth.jwt()->>'barred')::BIGINT);";

pub(super) static WITH_POLICIES: LazyLock<Arc<App>> = LazyLock::new(|| {
    Arc::new(App::from_sql(&[APP.source(), POLICIES].concat()).expect("the policies are valid"))
});

/// Whom a simulated token names. Its text is its role and its claim `barred`.
fn caller(subject: &str, token: &str) -> Option<Caller> {
    let (role, barred) = token.split_once(' ')?;
    Some(Caller { role: role.into(), claims: Claims::new(subject).with("barred", barred) })
}

/// Does for `request` what an edge's shell does with the earlier token in it.
pub(super) fn verify_earlier(subject: &str, mut request: SyncRequest) -> SyncRequest {
    request.saved_under.iter_mut().for_each(|it| it.caller = caller(subject, &it.token));
    request
}

impl World {
    /// Gives a phone another token, while its game runs or at a launch.
    pub fn change_token(&mut self, number: usize) -> Result<()> {
        let role = if self.rng.random_bool(0.3) { "guest" } else { "phone" };
        let token = format!("{role} {}", self.rng.random_range(0..3));
        self.tell_story(format!("phone {number} gets the token `{token}`"));
        let Phone { device, folder, identity, .. } = &mut self.phones[number];
        let Caller { role, claims } = caller(identity.subject(), &token).expect("it has two words");
        *identity = Identity { role, claims, token, home: identity.home };
        if self.rng.random_bool(0.3) {
            return self.relaunch(number);
        }
        device.identify(&mut folder.disk, identity)?;
        self.commit_phone(number).map(drop)
    }

    /// Whether the phone's token forbids this write. If so, the phone must refuse all of it.
    pub fn refuses_as_forbidden(
        &mut self,
        number: usize,
        ops: &[(RelationId, i64, TallyOp)],
    ) -> Result<bool> {
        let Phone { device, folder, identity, .. } = &mut self.phones[number];
        let barred = identity.claims.text(&["barred"]).and_then(|it| it.parse::<i64>().ok());
        let is_forbidden =
            |&(tally, key, _): &(RelationId, i64, TallyOp)| match ["impressions", "probes"]
                .map(relation)
                .contains(&tally)
            {
                true => barred.is_none_or(|barred| key % 3 == barred),
                false => identity.role == "guest",
            };
        if !self.mix.has_tokens || !ops.iter().any(is_forbidden) {
            return Ok(false);
        }
        let (before, writes) = (device.status(), ops.iter().map(|it| (it.0, it.1.into(), it.2)));
        let outcome = device.write(&mut folder.disk, writes);
        ensure!(
            matches!(outcome, Err(DeviceError::AgainstPolicy(_) | DeviceError::MayNotWrite(_)))
                && device.status() == before,
            "phone {number} answers a forbidden write with {outcome:?}"
        );
        self.note_path("forbidden_writes");
        Ok(true)
    }
}
