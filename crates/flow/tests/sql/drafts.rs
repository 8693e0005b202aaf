//! Applications made from plans built by hand are checked as strictly as any other.

use std::sync::Arc;

use driftwood_flow::{
    Aggregate, App, AppError, Column, Concurrent, Definition, Draft, Expr, Plan, RelationId, Type,
    TypeError,
};

fn with_table() -> (Draft, Arc<Plan>) {
    let mut draft = App::draft();
    let columns = vec![Column::new("id", Type::Int), Column::new("price", Type::Real)];
    let table = draft.table("prices", columns, 1, Concurrent::PickOne).unwrap();
    (draft, Arc::new(Plan::Scan(table)))
}

#[test]
fn a_plan_that_is_not_well_typed_is_refused_and_changes_nothing() {
    let (mut draft, input) = with_table();
    let before = draft.app().clone();
    let fold = |group, aggregates| Plan::Fold { input: input.clone(), group, aggregates };
    let on = vec![(Expr::Column(0), Expr::Column(1))];
    let cases = [
        (Plan::Scan(RelationId(9)), TypeError::NoRelation(9)),
        (fold(vec![2], vec![]), TypeError::NoColumn(2)),
        (fold(vec![], vec![Aggregate::Sum(1)]), TypeError::SumOfReals),
        (
            Plan::Join { left: input.clone(), right: input.clone(), on, condition: None },
            TypeError::Mixed { operator: "=", left: Type::Int, right: Type::Real },
        ),
        (
            Plan::Lookup {
                input: input.clone(),
                tally: before.find("prices").unwrap(),
                key: vec![Expr::Column(0)],
            },
            TypeError::NotTally("prices".into()),
        ),
    ];
    for (plan, error) in cases {
        assert_eq!(draft.view("v", &["x"], &plan.into()), Err(AppError::Type(error)));
    }
    assert_eq!(draft.finish(), before);
}

#[test]
fn a_view_as_written_keeps_its_plan() {
    let (mut draft, scan) = with_table();
    let plan =
        Arc::new(Plan::Filter { input: scan.clone(), condition: Expr::Literal(true.into()) });
    let written = draft.view_as_written("written", &["id", "price"], &plan).unwrap();
    let optimised = draft.view("optimised", &["id", "price"], &plan).unwrap();
    let prices = draft.app().find("prices").unwrap();
    assert_eq!(plan.to_string(), format!("Filter [true]\n└─ Scan @{}", prices.0));
    assert_eq!(draft.app()[written].definition, Definition::View(plan));
    assert_eq!(draft.app()[optimised].definition, Definition::View(scan));
}
