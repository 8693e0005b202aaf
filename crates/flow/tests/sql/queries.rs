//! Random, well-typed queries that mean the same to Driftwood and to SQLite.
//!
//! They stay clear of where the two differ on purpose: numbers are small, a looked-up counter is
//! read through `COALESCE`, and `UNION` and `INTERSECT` are never mixed without a subquery.

use driftwood_flow::{
    App,
    Type::{self, Bool, Int, Real, Text},
};
use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

/// A relation or a query, and its columns.
#[derive(Clone)]
pub struct Source {
    pub sql: String,
    pub columns: Vec<(String, Type)>,
}

pub struct Queries {
    pub rng: StdRng,
    pub relations: Vec<Source>,
    /// How many more relations the query may multiply together.
    pub budget: usize,
    pub aliases: usize,
    /// Whether a `WHERE` may read claims. SQLite needs their values in their place.
    pub has_claims: bool,
    /// Whether an integer may be [`DAY_NUMBER`].
    pub has_date: bool,
    /// Whether it may have `LIMIT`, `EXCEPT`, `EXISTS`, `NOT IN`, `FILTER` and any `LEFT JOIN`.
    pub has_absence: bool,
}

pub const DAY_NUMBER: &str = "(CURRENT_DATE - DATE '1970-01-01')";

type Columns = [(String, Type)];

const TYPES: [Type; 6] = [Int, Int, Int, Bool, Text, Real];

impl Queries {
    pub fn new(rng: StdRng, variables: &App) -> Self {
        let relations = variables.relations().map(|(_, relation)| Source {
            sql: relation.name.clone(),
            columns: relation.columns.iter().map(|c| (c.name.clone(), c.ty)).collect(),
        });
        Self {
            rng,
            relations: relations.collect(),
            budget: 0,
            aliases: 0,
            has_claims: false,
            has_date: false,
            has_absence: false,
        }
    }

    pub fn query(&mut self) -> Source {
        let types: Vec<_> = (0..self.rng.random_range(2..=4)).map(|_| self.pick(&TYPES)).collect();
        let columns: Vec<_> = (0..).map(|index| format!("c{index}")).zip(types.clone()).collect();
        let mut sql = self.select(&types);
        let operator = match self.has_absence && self.chance(0.5) {
            true => "EXCEPT",
            false => self.pick(&["UNION", "UNION", "INTERSECT"]),
        };
        let first = sql.clone();
        while self.chance(0.2) {
            let mut other = self.select(&types);
            if operator != "UNION" && self.chance(0.7) {
                // Unrelated queries seldom share a row.
                let condition = self.expr(Bool, &columns, 1);
                other = format!(
                    "SELECT * FROM ({other} UNION SELECT * FROM ({first}) WHERE {condition})"
                );
            }
            sql = format!("{sql} {operator} {other}");
        }
        if self.has_absence && self.chance(0.25) {
            // SQLite has no rule for ties, and puts nulls first unless it is told.
            let (first, way) = (
                self.pick(&columns).0,
                self.pick(&["ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"]),
            );
            let ties =
                String::from_iter(columns.iter().map(|(name, _)| format!(", {name} NULLS FIRST")));
            sql += &format!(" ORDER BY {first} {way}{ties} LIMIT {}", self.pick(&[1, 2, 3, 5]));
        }
        Source { sql, columns }
    }

    /// A join of two or three sources, by `OR`s whose sides mostly share their equalities.
    pub fn query_with_ors(&mut self) -> Source {
        self.budget = 0;
        let Source { mut sql, mut columns } = self.source();
        let mut shared = Vec::new();
        if self.chance(0.3) {
            sql += &self.left_join(&mut columns);
        }
        for _ in 0..self.rng.random_range(1..=2) {
            let right = self.source();
            let (a, b) = (self.expr(Int, &columns, 0), self.expr(Int, &right.columns, 0));
            shared.push([format!("{a} = {b}"), format!("{b} = {a}")]);
            columns.extend(right.columns);
            sql += &format!(" CROSS JOIN {}", right.sql);
        }
        let (a, b) = (self.expr(Int, &columns, 0), self.expr(Int, &columns, 0));
        // The last two pairs only look alike, and must not be taken for one condition.
        let spellings =
            self.pick(&[["<", ">"], ["<=", ">="], ["<>", "<>"], ["<", "<"], [">=", ">"]]);
        if self.chance(0.5) {
            shared.push([format!("{a} {} {b}", spellings[0]), format!("{b} {} {a}", spellings[1])]);
        }
        let condition = self.disjunction(&shared, &columns, 2);
        let condition = match self.rng.random_range(0..10) {
            0 => format!("NOT {condition}"),
            1 => format!("{condition} IS NULL"),
            _ => condition,
        };
        let (items, types) = ([0, 1].map(|_| self.expr(Int, &columns, 0)), [Int, Int]);
        let sql = match self.rng.random_range(0..4) {
            0 => {
                let (before, last) = sql.rsplit_once(" CROSS JOIN ").expect("there is a join");
                format!("{before} JOIN {last} ON {condition}")
            }
            _ => format!("{sql} WHERE {condition}"),
        };
        let sql = match self.chance(0.2) {
            true => format!("SELECT COUNT(*) AS c0, MAX({}) AS c1 FROM {sql}", items[1]),
            false => format!("SELECT {} AS c0, {} AS c1 FROM {sql}", items[0], items[1]),
        };
        Source { sql, columns: (0..).map(|index| format!("c{index}")).zip(types).collect() }
    }

    fn disjunction(&mut self, shared: &[[String; 2]], columns: &Columns, depth: usize) -> String {
        let mut sides = Vec::new();
        for _ in 0..self.rng.random_range(2..=3) {
            let (mut terms, mut deeper) = (Vec::new(), Vec::new());
            for spellings in shared {
                match self.rng.random_range(0..20) {
                    0 => {}
                    1..4 if depth > 0 => deeper.push(spellings.clone()),
                    _ => terms.push(self.pick(spellings)),
                }
            }
            if !deeper.is_empty() {
                terms.push(self.disjunction(&deeper, columns, depth - 1));
            }
            if terms.is_empty() || self.chance(0.85) {
                terms.push(self.expr(Bool, columns, 1));
            }
            terms.shuffle(&mut self.rng);
            sides.push(terms.join(" AND "));
        }
        format!("({})", sides.join(" OR "))
    }

    fn select(&mut self, types: &[Type]) -> String {
        let (from, columns) = self.sources();
        let mut rest = String::new();
        if self.chance(0.35) {
            rest += &format!(" WHERE {}", self.expr(Bool, &columns, 2));
        }
        while self.has_claims && self.chance(0.5) {
            rest += if rest.is_empty() { " WHERE " } else { " AND " };
            rest += &self.claim_test(&columns, 2);
        }
        while self.has_absence && self.chance(0.25) {
            rest += if rest.is_empty() { " WHERE " } else { " AND " };
            rest += &self.absence_test(&columns);
        }
        let (mut items, mut visible) = (Vec::new(), columns.clone());
        if self.chance(0.35) {
            let keys: Vec<_> =
                (0..self.rng.random_range(0..=2)).map(|_| self.pick(&columns)).collect();
            visible = (0..4).map(|_| self.aggregate(&columns)).chain(keys.clone()).collect();
            let keys: Vec<_> = keys.into_iter().map(|(name, _)| name).collect();
            if keys.is_empty() {
                // Without keys, only an aggregate among the columns makes this a fold.
                items.push(self.aggregate_of(types[0], &columns));
            } else {
                rest += &format!(" GROUP BY {}", keys.join(", "));
            }
            if self.chance(0.3) {
                rest += &format!(" HAVING {}", self.expr(Bool, &visible, 1));
            }
        }
        for ty in &types[items.len()..] {
            let depth = self.pick(&[0, 0, 1, 2]);
            items.push(self.expr(*ty, &visible, depth));
        }
        let items: Vec<_> =
            items.iter().enumerate().map(|(i, item)| format!("{item} AS c{i}")).collect();
        format!(
            "SELECT {}{} FROM {from}{rest}",
            self.pick(&["", "", "DISTINCT "]),
            items.join(", ")
        )
    }

    fn absence_test(&mut self, outer: &Columns) -> String {
        let inner = self.source();
        if self.chance(0.4) {
            let (sought, given) = (self.expr(Int, outer, 0), self.expr(Int, &inner.columns, 0));
            let condition = self.side_condition(&inner.columns);
            return format!(
                "{sought} NOT IN (SELECT {given} FROM {} WHERE {condition})",
                inner.sql
            );
        }
        let (not, condition) =
            (self.pick(&["NOT ", "NOT ", ""]), self.matching(outer, &inner.columns));
        format!("{not}EXISTS (SELECT 1 FROM {} WHERE {condition})", inner.sql)
    }

    /// A condition on which rows of two sides meet.
    fn matching(&mut self, left: &Columns, right: &Columns) -> String {
        let key = format!("{} = {}", self.expr(Int, left, 0), self.expr(Int, right, 0));
        match self.rng.random_range(0..8) {
            0 => self.expr(Bool, &[left, right].concat(), 1),
            1 => format!("{key} AND {}", self.expr(Bool, &[left, right].concat(), 1)),
            2..5 => format!("{key} AND {}", self.side_condition(right)),
            _ => key,
        }
    }

    fn side_condition(&mut self, columns: &Columns) -> String {
        match self.has_claims && self.chance(0.5) {
            true => self.claim_test(columns, 0),
            false => self.expr(Bool, columns, 1),
        }
    }

    fn claim_test(&mut self, columns: &Columns, depth: usize) -> String {
        match self.rng.random_range(0..10) {
            0..3 if depth > 0 => {
                let left = match self.chance(0.3) {
                    true => self.expr(Bool, columns, 1),
                    false => self.claim_test(columns, depth - 1),
                };
                let operator = self.pick(&["OR", "OR", "AND"]);
                format!("({left} {operator} {})", self.claim_test(columns, depth - 1))
            }
            3..6 if depth > 0 => {
                // Mostly a table, since a subquery with a tally in it cannot slice.
                let all = self.relations.clone();
                if self.chance(0.8) {
                    self.relations.truncate(3);
                }
                let inner = self.source();
                self.relations = all;
                let condition = match self.chance(0.2) {
                    true => self.expr(Bool, &inner.columns, 1),
                    false => self.claim_test(&inner.columns, depth - 1),
                };
                let (sought, given) = self.pick(&[
                    ("#i", "#i"),
                    ("#i", "#i"),
                    ("#i", "#i"),
                    ("#r", "#i"),
                    ("#t", "#t"),
                    ("(#i, #t)", "#i, #t"),
                    ("auth.jwt()->>'n'", "#i"),
                ]);
                let sought = self.fill(sought, Int, columns, 0);
                let given = self.fill(given, Int, &inner.columns, 0);
                format!("{sought} IN (SELECT {given} FROM {} WHERE {condition})", inner.sql)
            }
            _ => {
                let form = self.pick(CLAIM_TESTS);
                format!("({})", self.fill(form, Bool, columns, 0))
            }
        }
    }

    fn sources(&mut self) -> (String, Vec<(String, Type)>) {
        let Source { mut sql, mut columns } = self.source();
        while self.chance(0.55) {
            if self.has_absence && self.budget > 0 && self.chance(0.5) {
                let mut right = self.source();
                if let Some((tally @ ("hits" | "best" | "liked"), alias)) =
                    right.sql.split_once(' ')
                {
                    right.sql = format!("(SELECT * FROM {tally}) {alias}");
                }
                sql += &format!(
                    " LEFT JOIN {} ON {}",
                    right.sql,
                    self.matching(&columns, &right.columns)
                );
                columns.extend(right.columns);
            } else if self.chance(0.35) {
                sql += &self.left_join(&mut columns);
            } else if self.budget > 0 {
                let right = self.source();
                let key = format!(
                    "{} = {}",
                    self.expr(Int, &columns, 0),
                    self.expr(Int, &right.columns, 0)
                );
                columns.extend(right.columns);
                let condition = self.expr(Bool, &columns, 1);
                sql += &match self.rng.random_range(0..8) {
                    0 => format!(", {}", right.sql),
                    1 => format!(" CROSS JOIN {}", right.sql),
                    2 => format!(" JOIN {} ON {condition}", right.sql),
                    3 => format!(" JOIN {} ON {key} AND {condition}", right.sql),
                    _ => format!(" JOIN {} ON {key}", right.sql),
                };
            }
        }
        (sql, columns)
    }

    fn source(&mut self) -> Source {
        let Source { sql, columns } = if self.budget > 0 && self.chance(0.25) {
            let query = self.query();
            Source { sql: format!("({})", query.sql), ..query }
        } else {
            self.budget = self.budget.saturating_sub(1);
            self.relations.choose(&mut self.rng).expect("there are tables").clone()
        };
        let alias = self.alias();
        let columns = columns.into_iter().map(|(name, ty)| (format!("{alias}.{name}"), ty));
        Source { sql: format!("{sql} {alias}"), columns: columns.collect() }
    }

    fn left_join(&mut self, columns: &mut Vec<(String, Type)>) -> String {
        let depth = self.pick(&[0, 0, 1]);
        let (alias, tally) = (self.alias(), self.pick(&["hits", "hits", "best", "liked"]));
        let mut on = format!("{alias}.id = {}", self.expr(Int, columns, depth));
        match tally {
            "hits" => columns.push((format!("COALESCE({alias}.n, 0)"), Int)),
            "best" => columns.push((format!("{alias}.n"), Int)),
            _ => on += &format!(" AND {} = {alias}.tag", self.expr(Text, columns, 0)),
        }
        columns.push((format!("{alias}.id"), Int));
        format!(" LEFT JOIN {tally} {alias} ON {on}")
    }

    fn aggregate(&mut self, columns: &Columns) -> (String, Type) {
        let ty = self.pick(&TYPES);
        (self.aggregate_of(ty, columns), ty)
    }

    fn aggregate_of(&mut self, ty: Type, columns: &Columns) -> String {
        let (any, depth) = (self.pick(&TYPES), self.pick(&[0, 0, 1]));
        let distinct = self.pick(&["", "DISTINCT "]);
        let aggregate = match (ty, self.rng.random_range(0..6)) {
            (Int, 0 | 1) => "COUNT(*)".into(),
            (Int, 2 | 3) => format!("COUNT({distinct}{})", self.expr(any, columns, depth)),
            (Int, 4) => format!("SUM({distinct}{})", self.expr(Int, columns, depth)),
            _ => format!("{}({})", self.pick(&["MIN", "MAX"]), self.expr(ty, columns, depth)),
        };
        match self.has_absence && self.chance(0.2) {
            true => format!("{aggregate} FILTER (WHERE {})", self.expr(Bool, columns, 1)),
            false => aggregate,
        }
    }

    fn expr(&mut self, ty: Type, columns: &Columns, depth: usize) -> String {
        if depth == 0 || self.chance(0.15) {
            if self.has_date && ty == Int && self.chance(0.15) {
                return DAY_NUMBER.into();
            }
            let fitting: Vec<_> = columns.iter().filter(|(_, other)| *other == ty).collect();
            return match fitting.choose(&mut self.rng) {
                Some((name, _)) if self.chance(0.92) => name.clone(),
                _ => self.pick(constants(ty)).into(),
            };
        }
        let forms = if self.chance(0.2) { FORMS_OF_ANY_TYPE } else { forms(ty) };
        let form = self.pick(forms);
        format!("({})", self.fill(form, ty, columns, depth - 1))
    }

    /// Fills in a form. In one, `#i`, `#b`, `#t` and `#r` stand for expressions of those types,
    /// `#s` for one of the type asked for, and each `#x` for one of some type, the same each time.
    fn fill(&mut self, form: &str, ty: Type, columns: &Columns, depth: usize) -> String {
        let (mut pieces, some) = (form.split('#'), self.pick(&TYPES));
        let mut text = pieces.next().unwrap_or_default().to_string();
        for piece in pieces {
            let (letter, rest) = piece.split_at(1);
            let ty = [Int, Bool, Text, Real, ty, some]["ibtrsx".find(letter).expect("a type")];
            text += &(self.expr(ty, columns, depth) + rest);
        }
        text
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("t{}", self.aliases)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }
}

const CLAIM_TESTS: &[&str] = &[
    "#t = auth.uid()",
    "#i = auth.jwt()->>'n'",
    "auth.jwt()->>'n' = #i",
    "#r = auth.jwt()->>'n'",
    "#b = auth.jwt()->'app'->>'on'",
    "LOWER(#t) = LOWER(auth.uid())",
    "#i IS NULL OR #i = auth.jwt()->>'n'",
    "#i IN (auth.jwt()->>'n', 1, 2)",
    "auth.jwt()->>'n' IN (#i, #i, #i)",
    "#i = ANY(auth.jwt()->'ns')",
    "#i = ANY(auth.jwt()->'ns')",
    "#i = ANY(auth.jwt()->'ns') AND #i <= auth.jwt()->>'n'",
    "#i = ANY(auth.jwt()->'ns') AND (#b OR #t <> auth.uid())",
    "#i IN (auth.jwt()->>'n', 1, 2) AND NOT (#i = ANY(auth.jwt()->'ns'))",
    "auth.uid() = ANY(string_to_array(#t || ',' || #t, ','))",
    "auth.jwt()->'app'->>'on' = TRUE",
];

const FORMS_OF_ANY_TYPE: &[&str] = &[
    "COALESCE(#s, #s)",
    "NULLIF(#s, #s)",
    "CASE WHEN #b THEN #s ELSE #s END",
    "CASE #x WHEN #x THEN #s WHEN #x THEN #s END",
];

fn forms(ty: Type) -> &'static [&'static str] {
    match ty {
        Int => &[
            "#i + #i",
            "#i - #i * 2",
            "#i * #i % 7",
            "#i / #i",
            "#i % #i",
            "- #i",
            "ABS(#i)",
            "LENGTH(#t)",
            "CAST(#b AS BIGINT)",
            "CAST(#r AS BIGINT)",
        ],
        Bool => &[
            "#x = #x",
            "#x <> #x",
            "#x < #x",
            "#x <= #x",
            "#x > #x",
            "#x >= #x",
            "#i < #r",
            "#b AND #b",
            "#b OR #b AND #b",
            "NOT #b",
            "NOT #i = #i",
            "#x IS NULL",
            "#x IS NOT NULL",
            "#b IS TRUE",
            "#b IS NOT FALSE",
            "#x IS DISTINCT FROM #x AND #b",
            "#x IS NOT DISTINCT FROM #x",
            "#x IN (#x, #x)",
            "#i NOT IN (#i, NULL)",
            "#i BETWEEN #i AND #i + 1",
            "#x NOT BETWEEN #x AND #x",
            "#t LIKE #t",
            "#t NOT LIKE #t || '%'",
        ],
        Text => &["#t || #t", "LOWER(#t)", "UPPER(#t)", "CAST(#i AS TEXT)"],
        _ => &["#r + #r", "#r * #i", "#r / 2", "ABS(#r)", "CAST(#i AS DOUBLE PRECISION)"],
    }
}

fn constants(ty: Type) -> &'static [&'static str] {
    match ty {
        Int => &["0", "1", "2", "3", "(-1)", "CAST(NULL AS BIGINT)"],
        Bool => &["TRUE", "TRUE", "FALSE"],
        Text => &["'a'", "'ab'", "'%b'", "'_'", "'a%_'", "''"],
        _ => &["0.5", "2.0", "(-1.5)"],
    }
}
