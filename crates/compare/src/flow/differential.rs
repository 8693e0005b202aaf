//! Pinecrest's pipeline on differential-dataflow, with one worker in this thread.
//!
//! Every doubt is settled in its favour. Rows are native tuples, payloads are shared, the caller
//! supplies the old row of an update, and the output is a stream: it keeps no list to be read.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use anyhow::Result;
use differential_dataflow::{
    VecCollection,
    input::InputSession,
    operators::{count::CountTotal as _, threshold::ThresholdTotal as _},
};
use timely::{
    WorkerConfig,
    communication::{Allocator, allocator::Thread},
    dataflow::ProbeHandle,
    worker::Worker,
};

use super::{
    pipeline::Engine,
    scenario::{Campaign, Change, Digest, Scenario},
};

type Time = u32;
type Payload = Arc<[u8]>;
/// Id, contract, cap and payload.
type CampaignRow = (u32, u32, i64, Payload);
type Ad = (u32, Payload);

/// How `count < cap` is computed.
#[derive(Clone, Copy)]
pub enum Style {
    /// A cap is a positive weight and an impression a negative one, so one threshold operator
    /// absorbs a batch, and only the campaigns that cross their cap reach a join.
    Expert,
    /// Counts are joined with campaigns and then compared, as the SQL says.
    Literal,
}

/// The dataflow and its inputs.
pub struct Differential {
    contracts: InputSession<Time, (u32, bool), isize>,
    campaigns: InputSession<Time, CampaignRow, isize>,
    /// A campaign's weight is its count.
    impressions: InputSession<Time, u32, isize>,
    output: Rc<RefCell<Vec<(Ad, isize)>>>,
    probe: ProbeHandle<Time>,
    worker: Worker,
}

/// Weighted rows for one input.
pub enum Updates {
    Contracts(Vec<((u32, bool), isize)>),
    Campaigns(Vec<(CampaignRow, isize)>),
    Impressions(Vec<(u32, isize)>),
}

impl Differential {
    /// Builds the dataflow.
    pub fn new(style: Style) -> Self {
        let allocator = Allocator::Thread(Thread::default());
        let mut worker = Worker::new(WorkerConfig::default(), allocator, None);
        let mut contracts = InputSession::<Time, (u32, bool), isize>::new();
        let (mut campaigns, mut impressions) = (InputSession::new(), InputSession::new());
        let output = Rc::new(RefCell::new(Vec::new()));
        let (sink, probe) = (Rc::clone(&output), ProbeHandle::new());
        worker.dataflow(|scope| {
            let active =
                contracts.to_collection(scope).flat_map(|(id, active)| active.then_some(id));
            // Contracts are joined last, so that a toggle passes through one join only.
            below_cap(style, campaigns.to_collection(scope), impressions.to_collection(scope))
                .join_core(active.arrange_by_self(), |_, ad, ()| Some(ad.clone()))
                .inspect(move |(ad, _, weight)| sink.borrow_mut().push((ad.clone(), *weight)))
                .probe_with(&probe);
        });
        Self { contracts, campaigns, impressions, output, probe, worker }
    }
}

/// The ads of the campaigns that are below their cap, by contract.
fn below_cap<'scope>(
    style: Style,
    campaigns: VecCollection<'scope, Time, CampaignRow>,
    impressions: VecCollection<'scope, Time, u32>,
) -> VecCollection<'scope, Time, (u32, Ad)> {
    match style {
        Style::Expert => {
            let open = (campaigns.clone())
                .explode(|(id, _, cap, _)| Some((id, cap as isize)))
                .concat(impressions.negate())
                .threshold_total(|_, &left: &isize| isize::from(left > 0));
            campaigns
                .map(|(id, contract, _, payload)| (id, (contract, payload)))
                .join_core(open.arrange_by_self(), |&id, (contract, payload), ()| {
                    Some((*contract, (id, payload.clone())))
                })
        }
        Style::Literal => {
            // Each campaign counts once itself, so that one without impressions has a row.
            let counts = campaigns.clone().map(|(id, ..)| id).concat(impressions).count_total();
            campaigns.map(|(id, contract, cap, payload)| (id, (contract, cap, payload))).join_core(
                counts.arrange_by_key(),
                |&id, (contract, cap, payload), &count| {
                    (count as i64 - 1 < *cap).then(|| (*contract, (id, payload.clone())))
                },
            )
        }
    }
}

fn campaign_row(scenario: &Scenario, id: u32, campaign: Campaign) -> CampaignRow {
    (id, campaign.contract, campaign.cap, scenario.payload(id).into())
}

impl Engine for Differential {
    type Input = Updates;

    fn contracts(&mut self, scenario: &Scenario, ids: &[u32]) -> Updates {
        Updates::Contracts(ids.iter().map(|&id| ((id, scenario.active[id as usize]), 1)).collect())
    }

    fn campaigns(&mut self, scenario: &Scenario, ids: &[u32]) -> Updates {
        let row = |&id: &u32| (campaign_row(scenario, id, scenario.campaigns[id as usize]), 1);
        Updates::Campaigns(ids.iter().map(row).collect())
    }

    fn change(&mut self, scenario: &Scenario, change: Change) -> Updates {
        match change {
            Change::Batch(batch) => {
                Updates::Impressions(batch.iter().map(|new| (new.id, new.added as isize)).collect())
            }
            Change::Toggle { contract, active } => {
                Updates::Contracts(vec![((contract, !active), -1), ((contract, active), 1)])
            }
            Change::Cap { id, before, cap } => {
                let old = campaign_row(scenario, id, before);
                let new = (id, before.contract, cap, old.3.clone());
                Updates::Campaigns(vec![(old, -1), (new, 1)])
            }
        }
    }

    fn feed(&mut self, updates: Updates) -> Result<()> {
        fn all<D: differential_dataflow::Data>(
            input: &mut InputSession<Time, D, isize>,
            rows: Vec<(D, isize)>,
        ) {
            rows.into_iter().for_each(|(row, weight)| input.update(row, weight));
        }
        match updates {
            Updates::Contracts(rows) => all(&mut self.contracts, rows),
            Updates::Campaigns(rows) => all(&mut self.campaigns, rows),
            Updates::Impressions(rows) => all(&mut self.impressions, rows),
        }
        Ok(())
    }

    fn settle(&mut self) {
        let next = self.contracts.time() + 1;
        self.contracts.advance_to(next);
        self.campaigns.advance_to(next);
        self.impressions.advance_to(next);
        self.contracts.flush();
        self.campaigns.flush();
        self.impressions.flush();
        self.worker.step_while(|| self.probe.less_than(&next));
    }

    fn drain(&mut self, list: &mut Digest) {
        for ((id, payload), weight) in self.output.take() {
            list.add(id, &payload, weight as i64);
        }
    }

    fn read(&self) -> Option<Digest> {
        None
    }
}
