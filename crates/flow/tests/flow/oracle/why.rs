//! Checks that `why` finds a trail for each row that a relation should have, and for no other.

use anyhow::{Result, ensure};
use driftwood_flow::{RelationId, Replica, Value};

use super::{naive::RowSet, reached::Reached};

/// Asks about the first and the last row, each prefix of them, and a mixture of the two.
pub fn check_why(
    replica: &Replica,
    relation: RelationId,
    expected: &RowSet,
    reached: &Reached,
) -> Result<()> {
    let absent = vec![Value::Int(1)];
    let (first, last) = (expected.first().unwrap_or(&absent), expected.last().unwrap_or(&absent));
    let mixed: Vec<_> = first.iter().take(1).chain(last.iter().skip(1)).cloned().collect();
    let width = replica.app()[relation].columns.len();
    for key in
        [&first[..width.min(1)], &last[..last.len().min(width)], &mixed[..mixed.len().min(width)]]
    {
        let why = replica.why(relation, key, usize::MAX);
        if why.cut_short {
            continue;
        }
        let found: RowSet =
            why.trails.iter().flat_map(|it| &it.row).map(|it| it.to_vec()).collect();
        let wanted: RowSet = expected.iter().filter(|row| row.starts_with(key)).cloned().collect();
        ensure!(found == wanted, "under {key:?} why finds {found:?}, and not {wanted:?}");
        ensure!(!why.trails.is_empty(), "why has nothing to say of {key:?}");
        for trail in &why.trails {
            let holds = trail.reasons.iter().all(|reason| reason.holds);
            ensure!(holds == trail.row.is_some(), "the reasons do not fit the outcome: {trail:?}");
        }
        reached.note("why explains a row", !found.is_empty());
        reached.note("why explains an absence", found.is_empty());
    }
    Ok(())
}
