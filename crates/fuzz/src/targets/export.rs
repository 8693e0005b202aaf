//! The export: what an exporter and an edge send each other, what keepers copy, and the spool on disk.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use driftwood_flow::{App, Key, TallyOp, Value};
use driftwood_protocol::{
    Durability, MemoryStorage, Request, Response, Write,
    export::{Destination, DrainRequest, Page, Receipt, Round},
};
use driftwood_wire::edge::{Envelope, envelope::Message as Kind};
use prost::Message;

use super::{Samples, named};
use crate::{
    cluster::{Cluster, caller},
    frames,
};

const SQL: &str = "
    CREATE TABLE fines (branch TEXT, book BIGINT, cents PN_COUNTER, PRIMARY KEY (branch, book))
      WITH (export = 'only');
    CREATE TABLE longest (book BIGINT PRIMARY KEY, days MAXIMUM) WITH (export = 'also');
    GRANT ALL ON fines, longest TO operator;";

const DESTINATION: Destination = Destination { id: 7, generation: 1, commits: 0 };

static APP: LazyLock<Arc<App>> = LazyLock::new(|| App::from_sql(SQL).unwrap().into());

/// Three keepers that have spooled two writes.
static DISKS: LazyLock<Vec<MemoryStorage>> = LazyLock::new(|| {
    let mut cluster = resume(&vec![MemoryStorage::default(); 3]);
    cluster.run(5000);
    for book in [3, 4] {
        let key = Key::new([Value::from("north"), Value::Int(book)]);
        let writes = vec![
            Write::Tally(APP.find("fines").unwrap(), key, TallyOp::Add(-book)),
            Write::Tally(APP.find("longest").unwrap(), book.into(), TallyOp::Offer(30)),
        ];
        cluster.ask(0, Request::Write(caller("operator"), writes, Durability::Safe)).unwrap();
    }
    cluster.run(7000);
    drain(&mut cluster, first_request()).unwrap();
    cluster.disks()
});

fn resume(disks: &[MemoryStorage]) -> Cluster {
    let mut cluster = Cluster::new(3);
    cluster.app = APP.clone();
    (0..).zip(disks).for_each(|(seat, disk)| cluster.start(seat, disk.clone()).unwrap());
    cluster
}

fn first_request() -> DrainRequest {
    DrainRequest { destination: DESTINATION, receipt: Receipt::default() }
}

fn drain(cluster: &mut Cluster, request: DrainRequest) -> Option<Page> {
    let Response::Drained(page) = cluster.ask(0, Request::Drain(request)).ok()? else {
        panic!("a drain is answered by a page");
    };
    Some(page)
}

pub fn request(input: &[u8]) -> Option<()> {
    let (request, mut cluster) = (DrainRequest::decode(input).ok()?, resume(&DISKS[..1]));
    let pages = [(); 2].map(|()| drain(&mut cluster, request.clone()).unwrap().encode());
    assert_eq!(pages[0], pages[1], "a repeated request has dropped more");
    cluster.start(0, cluster.disks().remove(0)).expect("an edge reads what it wrote");
    Some(())
}

pub fn requests() -> Samples {
    let receipt = drain(&mut resume(&DISKS[..1]), first_request()).unwrap().receipt;
    let second = DrainRequest { receipt, ..first_request() };
    named([("first", first_request().encode()), ("with-a-receipt", second.encode())])
}

/// A page, and the destination's mark for each of its writers, if there is one.
pub fn page(input: &[u8]) -> Option<()> {
    let mut frames = frames::split(input);
    let round = Round::new(DESTINATION, [&Page::decode(frames.next()?).ok()?]).ok()?;
    let mut marks = BTreeMap::from_iter(round.writers().copied().zip(frames.map(<[u8]>::to_vec)));
    let additions = round.sum(&APP, &marks).ok()?;
    marks.extend(additions.marks.into_iter().map(|(writer, mark)| (writer, mark.into())));
    let again = round.sum(&APP, &marks).expect("its own marks decode");
    assert!(again.marks.is_empty() && again.updates == 0, "a page counted twice");
    Some(())
}

pub fn pages() -> Samples {
    let page = drain(&mut resume(&DISKS[..1]), first_request()).unwrap();
    let additions = Round::new(DESTINATION, [&page]).unwrap().sum(&APP, &BTreeMap::new()).unwrap();
    assert_eq!(additions.updates, 4);
    let counted = frames::join([page.encode(), additions.marks[0].1.clone()]);
    named([("new", page.encode().to_vec()), ("counted", counted)])
}

/// Edge 0 is wiped. It is stopped just after it has asked edge 1 for its spool.
fn refilling() -> Cluster {
    let mut cluster = resume(&[MemoryStorage::default(), DISKS[1].clone()]);
    let is_copying = |cluster: &Cluster| cluster.edges[&0].0.status(0).ledgers[0].is_copying_export;
    cluster.run_until(is_copying);
    cluster
}

/// A message from edge 1 to that edge.
pub fn message(input: &[u8]) -> Option<()> {
    let mut cluster = refilling();
    cluster.deliver(1, 0, input.to_vec().into());
    let is_malformed = cluster.edges[&0].0.status(0).events.contains_key("messages_malformed");
    cluster.run(1000);
    drain(&mut cluster, first_request());
    (!is_malformed).then_some(())
}

pub fn messages() -> Samples {
    let mut cluster = refilling();
    cluster.run(1000);
    let sample =
        |(_, _, bytes): (_, _, bytes::Bytes)| match Envelope::decode(&bytes[1..]).unwrap().message?
        {
            Kind::SpoolAsk(_) => Some(("ask".to_owned(), bytes.to_vec())),
            Kind::SpoolPage(_) => Some(("page".to_owned(), bytes.to_vec())),
            _ => None,
        };
    let samples =
        Vec::from_iter(cluster.traffic.into_iter().filter(|it| it.1 < 2).filter_map(sample));
    assert_eq!(samples.len(), 2);
    samples
}

pub fn disk(input: &[u8]) -> Option<()> {
    let mut cluster = resume(&[]);
    cluster.start(0, frames::split_disk(input)).ok()?;
    let receipt = drain(&mut cluster, first_request())?.receipt;
    drain(&mut cluster, DrainRequest { receipt, ..first_request() }).map(drop)
}

pub fn disks() -> Samples {
    named([("two-entries", frames::join_disk(&DISKS[0]))])
}
