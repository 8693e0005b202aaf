//! Making read tokens, and waiting for them.
//!
//! Edits have dots, so a token lists those. Totals have no such names. A token lists a few of them
//! by value; for more, it names the edge that showed them, and the next edge asks that one.

use driftwood_lattice::Lattice;

use crate::{
    Cell, ReadToken, Refusal,
    edge::{Parts, catch_up::CatchUp, identity::Identity, read_token::TotalsAt},
};

/// Raises a token that this edge has reached to its edits, and to the totals of `cells`, or of all.
pub(in crate::edge) fn extend(
    mut token: ReadToken,
    cells: Option<&[Cell]>,
    identity: &Identity,
    parts: &mut Parts,
) -> ReadToken {
    token.version = token.version.max(parts.amendments.version.id());
    token.seen.merge(parts.edits.seen());
    match cells {
        Some(cells) if token.levels.len() + cells.len() <= ReadToken::LEVELS_MAX => {
            token.levels.extend(cells.iter().map(|cell| (cell.clone(), parts.tree.total(cell))));
        }
        _ => {
            token.levels.clear();
            let (edge, lineage) = (identity.seat, identity.lineage());
            token.totals = Some(TotalsAt { edge, lineage, digest: parts.tree.root_digest() });
        }
    }
    token
}

pub(super) struct OpenReach {
    token: ReadToken,
    since: u64,
}

impl OpenReach {
    pub fn start(
        mut token: ReadToken,
        identity: &Identity,
        catch_up: &CatchUp,
        parts: &mut Parts,
    ) -> Result<Self, Refusal> {
        token.totals.take_if(|at| {
            at.lineage == identity.lineage() || at.digest == parts.tree.root_digest()
        });
        match token.totals {
            Some(at)
                if at.edge == identity.seat
                    || parts.amendments.charter.layout.is_retired(at.edge) =>
            {
                Err(Refusal::IssuerReplaced(at.edge))
            }
            _ => Ok(Self { token, since: catch_up.moment() }),
        }
    }

    /// `Ok` once reads are at or above the token, and until then what is in the way.
    pub fn poll(&self, catch_up: &mut CatchUp, parts: &Parts) -> Result<(), Refusal> {
        let ReadToken { version, seen, levels, totals } = &self.token;
        if let Some(at) = totals {
            let Some(lineage) = catch_up.heard_since(at.edge, self.since) else {
                catch_up.request(at.edge);
                return Err(Refusal::IssuerSilent(at.edge));
            };
            if lineage != at.lineage {
                return Err(Refusal::IssuerReplaced(at.edge));
            }
        }
        let has_levels = levels.iter().all(|(cell, &level)| parts.tree.total(cell) >= level);
        let has_version = *version <= parts.amendments.version.id();
        if has_version && has_levels && parts.edits.seen().covers(seen) {
            Ok(())
        } else {
            Err(Refusal::BehindToken)
        }
    }
}
