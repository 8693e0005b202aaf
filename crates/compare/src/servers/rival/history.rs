//! A rival's history, untimed. Phones make the same stops as in Driftwood's, and all those at one
//! stop share one download.

use std::{collections::BTreeSet, sync::Arc};

use driftwood_lab::{
    load::{
        history::stop_s,
        model::{Impressions, Via},
    },
    workload::{Change, Plan, PlannedSync},
};
use futures_util::future::try_join_all;

use super::{
    Batch, Rival, edit,
    phones::{Held, Phones},
};
use crate::servers::dial::{Dialer, once_started};

const EDITS_MAX: usize = 2000;
const CONNECTIONS: usize = 32;

/// Plays the history, and gives the phones as they are when the load starts.
pub async fn play<R: Rival>(
    operator: &mut R,
    plan: Plan,
    dialer: &Dialer,
) -> anyhow::Result<Phones<R>> {
    let mut phones = Phones::new(plan, dialer.clone());
    let (plan, model) = (phones.plan.clone(), phones.model.clone());
    let syncs: Vec<_> = plan.phones().filter_map(|phone| phone.history).collect();
    let stops: BTreeSet<_> = syncs.iter().map(|sync| stop_s(-sync.due_s)).chain([0]).collect();

    let contracts = (0..).zip(plan.contracts()).map(|(id, &on)| Change::SetActive(id, on));
    let campaigns = (0..).zip(plan.campaigns()).map(|(id, &row)| Change::Insert(id, row));
    let mut changes: Vec<_> = contracts.chain(campaigns).collect();
    let (mut edits, mut held) = (plan.edits().0.iter().peekable(), Held::nothing(&plan));
    for &offline_s in stops.iter().rev() {
        let due = std::iter::from_fn(|| edits.next_if(|it| it.due_s <= -(offline_s as f64)));
        changes.extend(due.map(|planned| planned.change));
        for some in std::mem::take(&mut changes).chunks(EDITS_MAX) {
            edit(operator, &plan, &model, some).await?;
        }
        operator.roll_up().await?;
        model.agreed();
        held = phones.fetch(operator, &held).await?;
        phones.stops.insert(offline_s, held.clone());
        let visits = syncs.iter().filter(|sync| stop_s(-sync.due_s) == offline_s);
        hand_over(&phones, &Vec::from_iter(visits)).await?;
    }
    operator.roll_up().await?;
    model.agreed();
    Ok(phones)
}

async fn hand_over<R: Rival>(phones: &Phones<R>, syncs: &[&PlannedSync]) -> anyhow::Result<()> {
    let Phones { plan, model, dialer, .. } = phones;
    let carry = async |syncs: &[&PlannedSync]| {
        let connect = async || R::connect(dialer, syncs[0].edge, &Arc::default()).await;
        let mut connection = once_started(connect).await?;
        for sync in syncs {
            let own = Impressions::of(&plan.batch(sync));
            model.send_impressions(&own);
            connection.sync(&Batch::new(sync, &own), None).await?;
            model.confirm_impressions(&own, Via::Any);
        }
        anyhow::Ok(())
    };
    try_join_all(syncs.chunks(syncs.len().div_ceil(CONNECTIONS).max(4)).map(carry)).await?;
    Ok(())
}
