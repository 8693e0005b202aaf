//! A leaderboard travels as its leaders.

use std::sync::Arc;

use driftwood_flow::{App, Key, TallyKind, TallyOp};
use driftwood_lattice::Level;

use crate::world::{Edge, Phone};

const LEADERBOARD: &str = include_str!("../../../../examples/leaderboard/app.sql");

/// Scores come in rising order, so each player leads in turn.
#[test]
fn the_best_of_100_000_players_take_under_a_kilobyte_at_any_edge() {
    let app = Arc::new(App::from_sql(LEADERBOARD).unwrap());
    let mut edges = [1, 2].map(|run| Edge::new(&app, run));
    let views = ["top_ten", "record"].map(|name| app.find(name).unwrap());
    let mut phones = views.map(|view| Phone::new(&app, view));
    let best = app.find("best").unwrap();
    for player in 1..=100_000 {
        let key = Key::new(["east".into(), format!("player-{player}").as_str().into()]);
        let (_, up) = TallyKind::Max.amount(TallyOp::Offer(player), Level::default()).unwrap();
        edges.iter_mut().for_each(|edge| edge.raise(best, key.clone(), Level { up, down: 0 }));
        if player % 25_000 == 0 {
            let edge = &mut edges[player as usize / 25_000 % 2];
            for phone in phones.iter_mut().chain(&mut views.map(|view| Phone::new(&app, view))) {
                let bytes = phone.sync(edge).down_bytes;
                assert!(bytes < 1_000, "{bytes} bytes");
                assert_eq!(phone.reopened().rows(), edge.rows(phone.relation));
            }
        }
    }
}
