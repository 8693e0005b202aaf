//! A view as a product of smaller ones, so that a product at its top is never materialised.
//!
//! Picking columns from a product is the product of picking them from each side. So under any
//! nest of products and picks, a view is a list of factors. Most views are their own only factor.
//!
//! Invariant: each column of the view is one column of one factor, and each factor has its
//! columns in the view's order. So a prefix of a row is a prefix of each of its parts.

use std::sync::Arc;

use crate::{App, Column, Definition, Expr, Plan, Relation, RelationId, Row, Value};

/// A relation, taken apart.
pub(crate) struct Factors {
    pub plans: Vec<Arc<Plan>>,
    pub layout: Layout,
}

/// For each column of a relation, the factor that has it and its place there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Layout(Arc<[(usize, usize)]>);

impl Factors {
    /// The factors of a view, or of a variable as the view of itself.
    pub fn of(app: &App, relation: RelationId) -> Self {
        match &app[relation].definition {
            Definition::View(plan) => Self::of_plan(app, plan),
            _ => Self::of_plan(app, &Arc::new(Plan::Scan(relation))),
        }
    }

    /// The factors of `relation`, with the columns that another file, which declares it as `shown`,
    /// expects. One that `app` lacks reads as its default or null. If a column is
    /// [lacking](Relation::column_lacking_in), the rows must not be shown.
    pub fn shown_as(app: &App, relation: RelationId, shown: &Relation) -> Self {
        let (factors, have) = (Self::of(app, relation), &app[relation]);
        if have.columns == shown.columns {
            return factors;
        }
        let value = |column: &Column| match have.column(&column.name) {
            Some(place) => Expr::Column(place),
            None => Expr::Literal(column.default.clone()),
        };
        let columns = Vec::from_iter(shown.columns.iter().map(value));
        let whole = factors.plans[0].clone().map(columns.clone());
        factors
            .pick(app, &columns)
            .unwrap_or_else(|| Self { plans: vec![whole], layout: Layout::whole(columns.len()) })
    }

    pub fn of_plan(app: &App, plan: &Arc<Plan>) -> Self {
        let product = match &**plan {
            Plan::Product { left, right } => {
                Some(Self::of_plan(app, left).times(Self::of_plan(app, right)))
            }
            Plan::Map { input, columns } => Self::of_plan(app, input).pick(app, columns),
            _ => None,
        };
        product.unwrap_or_else(|| Self {
            plans: vec![plan.clone()],
            layout: Layout::whole(plan.width(app)),
        })
    }

    fn times(mut self, right: Self) -> Self {
        let shifted =
            right.layout.0.iter().map(|(factor, place)| (factor + self.plans.len(), *place));
        self.layout = Layout(self.layout.0.iter().copied().chain(shifted).collect());
        self.plans.extend(right.plans);
        self
    }

    /// The factors of a map of this product, if each of `columns` reads one factor at most.
    fn pick(self, app: &App, columns: &[Expr]) -> Option<Self> {
        if self.plans.len() == 1 {
            return None;
        }
        let mut picked = vec![Vec::new(); self.plans.len()];
        let mut layout = Vec::new();
        for column in columns {
            let mut read = Vec::new();
            column.each_column(&mut |place| read.push(self.layout.0[place].0));
            let factor = read.first().copied().unwrap_or(0);
            if read.iter().any(|&other| other != factor) {
                return None;
            }
            layout.push((factor, picked[factor].len()));
            picked[factor].push(column.substitute(&|place| Expr::Column(self.layout.0[place].1)));
        }
        let map = |(input, columns): (Arc<Plan>, Vec<Expr>)| {
            let unchanged = columns.iter().map(Expr::as_column).eq((0..input.width(app)).map(Some));
            if unchanged { input } else { Arc::new(Plan::Map { input, columns }) }
        };
        let plans = self.plans.into_iter().zip(picked).map(map).collect();
        Some(Self { plans, layout: Layout(layout.into()) })
    }
}

impl Relation {
    /// A column of this declaration that the rows of `other`, another of the same name, cannot fill.
    pub(crate) fn column_lacking_in(&self, other: &Self) -> Option<&Column> {
        self.columns.iter().find(|column| match other.column(&column.name) {
            Some(place) => {
                let found = &other.columns[place];
                found.ty != column.ty || found.nullable && !column.nullable
            }
            None => !column.nullable && column.default == Value::Null,
        })
    }
}

impl Layout {
    /// That of a relation which is its own only factor.
    pub fn whole(width: usize) -> Self {
        Self((0..width).map(|column| (0, column)).collect())
    }

    /// How many of the first `columns` columns are in `factor`.
    pub fn share_of(&self, factor: usize, columns: usize) -> usize {
        self.0.iter().take(columns).filter(|(owner, _)| *owner == factor).count()
    }

    /// What `factor` has of a row, or of the start of one.
    pub fn part_of(&self, factor: usize, row: &[Value]) -> Row {
        let own = row.iter().zip(&*self.0).filter(|(_, (owner, _))| *owner == factor);
        Row::new(own.map(|(value, _)| value.clone()).collect::<Vec<_>>())
    }

    /// The row made of one row of each factor.
    pub fn assemble(&self, parts: &[Row]) -> Row {
        match parts {
            [only] => only.clone(),
            _ => Row::new(self.0.iter().map(|&(factor, place)| parts[factor][place].clone())),
        }
    }

    pub fn places(&self) -> &[(usize, usize)] {
        &self.0
    }

    pub fn width(&self) -> usize {
        self.0.len()
    }
}
