//! Random graphs of all the operators.
//!
//! Each new node takes its inputs from the nodes so far, so shared inputs, self-joins and diamonds
//! come about by themselves. Sizes are bounded, since the naive evaluator runs after every step.

use std::sync::Arc;

use driftwood_flow::{
    Aggregate, App, BinaryOp, Expr, Function, Plan, RelationId, SortKey, Type, UnaryOp,
};
use rand::RngExt as _;

use super::{dice::Dice, schema::View};

const ROWS_MAX: usize = 150;
const COLUMNS_MAX: usize = 9;
const ORDERINGS: [BinaryOp; 4] = [BinaryOp::Lt, BinaryOp::Le, BinaryOp::Gt, BinaryOp::Ge];

/// The plans of some views over `variables`. Later ones often contain earlier ones.
pub fn draw_views(dice: &mut Dice, variables: &App, has_tops: bool) -> Vec<View> {
    let mut graph = Graph { dice, variables, nodes: Vec::new(), has_tops };
    let wanted = graph.dice.random_range(2..=8);
    while graph.nodes.len() < wanted {
        let node = graph.operator();
        if node.rows <= ROWS_MAX && (1..=COLUMNS_MAX).contains(&node.types.len()) {
            graph.nodes.push(node);
        }
    }
    // Declaring an inner node as a view changes what the engine may leave out, so not all are.
    let views = graph.nodes.into_iter().enumerate();
    let declared = views.filter(|(i, _)| i + 1 == wanted || dice.random_bool(0.6));
    declared.map(|(_, node)| (node.plan, node.types.len())).collect()
}

#[derive(Clone)]
struct Node {
    plan: Arc<Plan>,
    types: Vec<Type>,
    /// About how many ways there are to derive its rows.
    rows: usize,
}

impl Node {
    fn new(plan: Plan, types: Vec<Type>, rows: usize) -> Self {
        Self { plan: Arc::new(plan), types, rows }
    }

    fn map(self, columns: Vec<Expr>, types: Vec<Type>) -> Self {
        Self::new(Plan::Map { input: self.plan, columns }, types, self.rows)
    }

    fn pick(self, columns: &[usize]) -> Self {
        let types = columns.iter().map(|&i| self.types[i]).collect();
        self.map(columns.iter().copied().map(Expr::Column).collect(), types)
    }

    fn filter(self, condition: Expr) -> Self {
        Self::new(Plan::Filter { input: self.plan, condition }, self.types, self.rows)
    }
}

struct Graph<'a> {
    dice: &'a mut Dice,
    variables: &'a App,
    nodes: Vec<Node>,
    /// Whether it may have tops, left joins, and counts times a factor.
    has_tops: bool,
}

impl Graph<'_> {
    fn operator(&mut self) -> Node {
        let input = self.input();
        match self.dice.random_range(0..if self.has_tops { 30 } else { 15 }) {
            0 => {
                let types = self.dice.several(1..=3, |dice| dice.one_of(&input.types));
                self.shaped(input, &types)
            }
            1 => self.some_columns(input),
            2 => {
                let condition = self.expr(Type::Bool, &input.types, 2);
                input.filter(condition)
            }
            3 => self.product(input),
            4 => {
                let product = self.product(input);
                self.some_columns(product)
            }
            5 | 6 => self.join(input),
            7 => self.set_operator(input, |left, right| Plan::Union { left, right }),
            8 => self.set_operator(input, |left, right| Plan::Intersect { left, right }),
            9 | 10 => self.fold(input),
            11 => {
                let tally = self.variable(true);
                self.lookup(input, tally)
            }
            12 => self.join_by_filter(input),
            15..19 => self.top(input),
            19..23 => self.leaders(),
            23..30 => self.left_join(input),
            _ => self.gate(input),
        }
    }

    fn input(&mut self) -> Node {
        if !self.nodes.is_empty() && self.dice.random_bool(0.6) {
            return self.dice.one_of(&self.nodes);
        }
        let tally = self.dice.random_bool(0.15);
        let variable = self.variable(tally);
        let types = self.variables[variable].columns.iter().map(|column| column.ty).collect();
        Node::new(Plan::Scan(variable), types, 4)
    }

    fn second_input(&mut self, first: &Node) -> Node {
        if self.dice.random_bool(0.25) { first.clone() } else { self.input() }
    }

    fn variable(&mut self, tally: bool) -> RelationId {
        let fitting =
            self.variables.relations().filter(|(_, it)| it.tally_kind().is_some() == tally);
        self.dice.one_of(&fitting.map(|(id, _)| id).collect::<Vec<_>>())
    }

    fn shaped(&mut self, input: Node, types: &[Type]) -> Node {
        let columns = types.iter().map(|&ty| self.shallow_expr(ty, &input.types)).collect();
        input.map(columns, types.to_vec())
    }

    fn some_columns(&mut self, input: Node) -> Node {
        let columns = self.dice.several(1..=4, |dice| dice.random_range(0..input.types.len()));
        input.pick(&columns)
    }

    fn product(&mut self, left: Node) -> Node {
        let right = self.second_input(&left);
        let types = [left.types, right.types].concat();
        Node::new(
            Plan::Product { left: left.plan, right: right.plan },
            types,
            left.rows * right.rows,
        )
    }

    fn join(&mut self, left: Node) -> Node {
        let right = self.second_input(&left);
        let key_types = self.dice.several(0..=2, |dice| dice.one_of(&left.types));
        let sides = |ty| (self.shallow_expr(ty, &left.types), self.shallow_expr(ty, &right.types));
        let on = key_types.into_iter().map(sides).collect();
        let types = [left.types, right.types].concat();
        let condition = self.dice.random_bool(0.3).then(|| self.expr(Type::Bool, &types, 1));
        let plan = Plan::Join { left: left.plan, right: right.plan, on, condition };
        Node::new(plan, types, left.rows * right.rows)
    }

    fn left_join(&mut self, left: Node) -> Node {
        let Node { plan, types, rows } = self.join(left);
        let Plan::Join { left, right, on, condition } = Plan::clone(&plan) else { unreachable!() };
        let joined = Node::new(
            Plan::LeftJoin { left, right, on, condition, whole_right: None },
            types,
            rows,
        );
        let last = Expr::Column(joined.types.len() - 1);
        match self.dice.random_range(0..4) {
            0 => joined.filter(Expr::unary(UnaryOp::IsNull, last)),
            1 => self.some_columns(joined),
            _ => joined,
        }
    }

    fn top(&mut self, input: Node) -> Node {
        let order = self.dice.several(0..=2, |dice| SortKey {
            column: dice.random_range(0..input.types.len()),
            is_descending: dice.random_bool(0.6),
            nulls_first: dice.random_bool(0.5),
        });
        let limit = self.dice.one_of(&[0, 1, 1, 2, 2, 2, 3]);
        let top = Node::new(Plan::Top { input: input.plan, order, limit }, input.types, input.rows);
        if self.dice.random_bool(0.3) { self.some_columns(top) } else { top }
    }

    /// The first rows of a tally, which are often, but not always, all that its holder needs.
    fn leaders(&mut self) -> Node {
        let tally = self.variable(true);
        let types = self.variables[tally].columns.iter().map(|column| column.ty).collect();
        let mut rows = Node::new(Plan::Scan(tally), types, 4);
        if self.dice.random_bool(0.3) {
            let condition = self.expr(Type::Bool, &rows.types, 1);
            rows = rows.filter(condition);
        }
        if self.dice.random_bool(0.3) {
            rows = self.some_columns(rows);
        }
        if self.dice.random_bool(0.7) {
            return self.top(rows);
        }
        let last = rows.types.len() - 1;
        let group = self.dice.several(0..=1, |dice| dice.random_range(0..=last));
        let aggregates = vec![self.dice.one_of(&[Aggregate::Max(last), Aggregate::Min(last)])];
        let types = group.iter().chain([&last]).map(|&at| rows.types[at]).collect();
        Node::new(Plan::Fold { input: rows.plan, group, aggregates }, types, 4)
    }

    /// A join as `FROM a, b WHERE a.x = b.y` writes it, which only the optimiser makes one.
    fn join_by_filter(&mut self, left: Node) -> Node {
        let product = self.product(left);
        let ty = self.dice.one_of(&product.types);
        let [a, b] = self.operands(ty, &product.types, 1);
        product.filter(Expr::binary(BinaryOp::Eq, a, b))
    }

    fn set_operator(&mut self, mut left: Node, plan: fn(Arc<Plan>, Arc<Plan>) -> Plan) -> Node {
        let mut right = self.second_input(&left);
        if left.types != right.types || self.dice.random_bool(0.5) {
            // Few columns, so that the sides overlap.
            let types = self.dice.several(1..=2, |dice| dice.one_of(&left.types));
            (left, right) = (self.shaped(left, &types), self.shaped(right, &types));
        }
        Node::new(plan(left.plan, right.plan), left.types, (left.rows * right.rows / 2).max(8))
    }

    fn fold(&mut self, input: Node) -> Node {
        let columns = 0..input.types.len();
        let mut group = self.dice.several(0..=2, |dice| dice.random_range(columns.clone()));
        group.dedup();
        let aggregates = self.dice.several(0..=3, |dice| {
            let (column, int) = (dice.random_range(columns.clone()), Type::Int);
            match dice.random_range(0..6) {
                0 | 1 if [int, Type::Numeric].contains(&input.types[column]) => {
                    (Aggregate::Sum(column), input.types[column])
                }
                2 => (Aggregate::Min(column), input.types[column]),
                3 => (Aggregate::Max(column), input.types[column]),
                4 => (Aggregate::CountOf(column), int),
                _ => (Aggregate::Count, int),
            }
        });
        let (aggregates, results): (Vec<_>, Vec<_>) = aggregates.into_iter().unzip();
        let types = group.iter().map(|&i| input.types[i]).chain(results).collect();
        Node::new(Plan::Fold { input: input.plan, group, aggregates }, types, input.rows.min(6))
    }

    fn lookup(&mut self, input: Node, tally: RelationId) -> Node {
        let relation = &self.variables[tally];
        let (key_columns, value) = relation.columns.split_at(relation.key_len);
        let key = key_columns.iter().map(|it| self.shallow_expr(it.ty, &input.types)).collect();
        let types = [input.types, vec![value.first().map_or(Type::Bool, |it| it.ty)]].concat();
        Node::new(Plan::Lookup { input: input.plan, tally, key }, types, input.rows)
    }

    /// A count that is compared with a limit, and then usually dropped, as Pinecrest's is.
    fn gate(&mut self, input: Node) -> Node {
        let name = self.dice.one_of(&[
            "counter",
            "counter",
            "counter",
            "total",
            "pair_counter",
            "balance",
        ]);
        let (width, types) = (input.types.len(), input.types.clone());
        let counted = self.lookup(input, self.variables.find(name).expect("it is a variable"));
        let comparison = self.comparison(width, &types);
        let condition = match self.dice.random_range(0..10) {
            0 => Expr::Unary(UnaryOp::Not, Box::new(comparison)),
            1 => Expr::binary(BinaryOp::And, comparison, self.expr(Type::Bool, &types, 1)),
            2 => Expr::binary(BinaryOp::Or, comparison, self.expr(Type::Bool, &types, 1)),
            3 => Expr::binary(BinaryOp::And, comparison, self.comparison(width, &types)),
            // Near misses, for which a coarse bound would be wrong.
            4 => Expr::binary(BinaryOp::And, comparison, self.expr(Type::Bool, &counted.types, 2)),
            _ => comparison,
        };
        let gated = counted.filter(condition);
        match self.dice.random_range(0..6) {
            0 => gated,
            1 | 2 => self.some_columns(gated),
            _ => gated.pick(&(0..width).collect::<Vec<_>>()),
        }
    }

    fn comparison(&mut self, count: usize, types: &[Type]) -> Expr {
        let limit = match self.dice.random_range(0..3) {
            0 => Expr::Literal(self.dice.limit().into()),
            _ => self.shallow_expr(Type::Int, types),
        };
        let op = self.dice.one_of(&ORDERINGS);
        let mut count = Expr::Column(count);
        if self.has_tops && self.dice.random_bool(0.7) {
            count = Expr::binary(BinaryOp::Mul, count, self.shallow_expr(Type::Int, types));
        }
        if self.dice.random_bool(0.5) {
            Expr::binary(op, count, limit)
        } else {
            Expr::binary(op, limit, count)
        }
    }

    fn shallow_expr(&mut self, ty: Type, row: &[Type]) -> Expr {
        let depth = self.dice.one_of(&[0, 0, 0, 1]);
        self.expr(ty, row, depth)
    }

    fn expr(&mut self, ty: Type, row: &[Type], depth: u32) -> Expr {
        use BinaryOp::{Add, And, Div, Eq, Ge, Gt, Le, Lt, Mul, Ne, Or, Rem, Sub};
        if depth == 0 {
            return self.leaf(ty, row);
        }
        let any = self.dice.one_of(row);
        let (operators, operands): (&[BinaryOp], _) = match (ty, self.dice.random_range(0..8)) {
            (Type::Int, 1..) => (&[Add, Sub, Mul, Div, Rem], ty),
            (Type::Bool, 1) => return self.unary(UnaryOp::Not, ty, row, depth),
            (Type::Bool, 2) => return self.unary(UnaryOp::IsNull, any, row, depth),
            (Type::Bool, 3 | 4) => (&[And, Or], ty),
            (Type::Bool, 5..) => (&[Eq, Eq, Ne, Lt, Le, Gt, Ge], any),
            _ => return self.call(ty, row, depth),
        };
        let [left, right] = self.operands(operands, row, depth);
        Expr::binary(self.dice.one_of(operators), left, right)
    }

    fn call(&mut self, ty: Type, row: &[Type], depth: u32) -> Expr {
        use Function::{Case, Coalesce, Greatest, NullIf};
        let function = self.dice.one_of(&[Case, Coalesce, Greatest, NullIf]);
        let condition = (function == Case).then(|| self.expr(Type::Bool, row, depth - 1));
        Expr::Call(function, condition.into_iter().chain(self.operands(ty, row, depth)).collect())
    }

    fn unary(&mut self, op: UnaryOp, operand: Type, row: &[Type], depth: u32) -> Expr {
        Expr::Unary(op, Box::new(self.expr(operand, row, depth - 1)))
    }

    fn operands(&mut self, ty: Type, row: &[Type], depth: u32) -> [Expr; 2] {
        [self.expr(ty, row, depth - 1), self.leaf(ty, row)]
    }

    fn leaf(&mut self, ty: Type, row: &[Type]) -> Expr {
        let columns: Vec<_> = (0..row.len()).filter(|&i| row[i] == ty).collect();
        if columns.is_empty() || self.dice.random_bool(0.12) {
            return Expr::Literal(self.dice.value(ty, false));
        }
        Expr::Column(self.dice.one_of(&columns))
    }
}
