//! A holder of one replica's view has it judged by another replica, which is given excerpts.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use driftwood_flow::{Derivation, Holder, Judge, Previewed, RelationId, Replica, ViewShape};
use driftwood_lattice::DotSet;

use super::reached::Reached;

pub fn check(
    first: &Replica,
    second: &Replica,
    relation: RelationId,
    reached: &Reached,
) -> Result<()> {
    let (app, frontier) = (first.app(), first.catalog().seen());
    let (mut both, mut holder) = (Replica::inputs_only(app.clone()), Holder::new(app.clone()));
    both.merge(first.catalog());
    holder.merge(relation, &both.publish(relation));
    both.merge(second.catalog());
    let merged = both.publish(relation);
    let losers = BTreeSet::from_iter(merged.shadows().iter().map(|it| it.0));
    let standing = |carrier| {
        let all = merged.carriers().nth(carrier).into_iter().flatten();
        all.filter(|it| !it.support.iter().any(|dot| losers.contains(&dot)))
    };

    let judge = Judge {
        holder: &holder,
        relation,
        held: app,
        previewed: app,
        frontier,
        memberships: Default::default(),
    };
    let previewed = Previewed { app, relation, claims: &Default::default() };
    let listed = DotSet::from_iter(judge.shown().flat_map(|(_, it)| it.support.iter()));
    let excerpts = Vec::from_iter(first.excerpts(relation, &listed, frontier, &|_| true));
    for (carrier, key) in ViewShape::of(app, relation).unwrap().keys().into_iter().enumerate() {
        let held = Vec::from_iter(judge.shown().filter(|it| it.0 == carrier).map(|it| it.1));
        let wanted = judge.wanted(carrier, &held);
        let gone_at = |replica: &Replica| {
            let preview = replica.preview(previewed, &excerpts, &wanted, true, &mut (1 << 40));
            let preview = preview.context("there is none")?;
            preview.state.check(app, relation)?;
            anyhow::Ok(Vec::from_iter(judge.gone(&wanted, &preview).into_iter().map(|it| it.1)))
        };
        let (apart, together) = (gone_at(second)?, gone_at(&both)?);
        reached.note("a preview removes a row", !apart.is_empty());
        for &gone in apart.iter().chain(&together) {
            ensure!(
                !standing(carrier).any(|it| it == gone),
                "{gone:?} goes, though the merge has it"
            );
        }
        // A row that only all its columns identify cannot be told from its edit, so a new one may stand in for it.
        let is_keyless = app[relation].is_view() && held.iter().all(|it| it.row.len() == key.len());
        let mut stand_ins = standing(carrier).filter(|it| is_keyless && !held.contains(it));
        for kept in held.iter().filter(|it| !together.contains(it)) {
            let has_key = |it: &Derivation| key.iter().all(|&at| it.row[at] == kept.row[at]);
            ensure!(
                standing(carrier).any(has_key) || stand_ins.next().is_some(),
                "{kept:?} stays, though the merge lacks its key"
            );
        }
    }
    Ok(())
}
