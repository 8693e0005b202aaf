//! `CREATE TABLE` and `CREATE SET`: the tables that servers write, and the tallies that anyone does.

use sqlparser::{
    ast::{self, Ident},
    parser::Parser,
    tokenizer::{Span, Token},
};

use super::{
    Fault, Outcome, coercion, dump,
    expression::default_value,
    options::Options,
    statement::{Statement, name_of},
};
use crate::{
    Column, Concurrent, Draft, Export, Generated, Merge, Precision, Retention, TallyKind, Type,
};

const TALLIES: &[(&str, TallyKind)] = &[
    ("COUNTER", TallyKind::Counter),
    ("PN_COUNTER", TallyKind::PnCounter),
    ("FLAG", TallyKind::Flag),
    ("MAXIMUM", TallyKind::Max),
    ("MINIMUM", TallyKind::Min),
];

const OPENINGS: &[(&str, Option<TallyKind>)] = &[
    ("CREATE TABLE", None),
    ("CREATE SET", Some(TallyKind::Set)),
    ("CREATE GROW ONLY SET", Some(TallyKind::GrowSet)),
];

const LOCAL_OPENINGS: &[(&str, Option<TallyKind>)] = &[
    ("CREATE LOCAL TABLE", None),
    ("CREATE LOCAL SET", Some(TallyKind::Set)),
    ("CREATE LOCAL GROW ONLY SET", Some(TallyKind::GrowSet)),
];

/// Yesterday and today.
const KEEP_DAYS_DEFAULT: u16 = 2;

/// A table or a tally, as written.
pub(super) struct Variable {
    pub name: Ident,
    set: Option<TallyKind>,
    fields: Vec<Field>,
    key: Option<Vec<Ident>>,
    /// Where `ON CONFLICT KEEP ALL` is.
    keep_all: Option<Span>,
    is_local: bool,
    /// The column of `PARTITION BY`.
    partition: Option<Ident>,
    options: Options,
}

struct Field {
    name: Ident,
    column: Column,
    /// Whether it says `NULL`, `NOT NULL` or neither.
    nullable: Option<bool>,
    tally: Option<TallyKind>,
}

/// The type with this name, for `CAST`.
pub(super) fn type_named(name: &str) -> Outcome<Type> {
    Type::named(name).ok_or_else(|| unknown_type(name, usual_types()))
}

fn unknown_type<'a>(name: &str, known: impl Iterator<Item = &'a str>) -> Fault {
    let fault = Fault::unknown("type", name, known);
    match name.split([' ', '(']).next().and_then(dump::type_advice) {
        Some(help) => fault.with_help(help),
        None => fault,
    }
}

fn usual_types() -> impl Iterator<Item = &'static str> {
    Type::all().map(|ty| ty.names()[0])
}

fn spellings() -> impl Iterator<Item = (&'static str, Type)> {
    Type::all().flat_map(|ty| ty.names().iter().map(move |name| (*name, ty)))
}

impl Variable {
    /// `None` if the statement is of another kind.
    pub fn parse(statement: &mut Statement) -> Outcome<Option<Self>> {
        let local = statement.choose(LOCAL_OPENINGS);
        let Some(set) = local.or_else(|| statement.choose(OPENINGS)) else { return Ok(None) };
        let name = declared_name(statement)?;
        let mut variable = Self {
            name,
            set,
            fields: Vec::new(),
            key: None,
            keep_all: None,
            is_local: local.is_some(),
            partition: None,
            options: Options::default(),
        };
        statement.expect("(")?;
        statement.closed_list(|statement| variable.parse_element(statement))?;
        let span = statement.span();
        variable.keep_all = statement.eat("ON CONFLICT KEEP ALL").then_some(span);
        if statement.eat("PARTITION BY (") {
            variable.partition = Some(statement.name()?);
            statement.expect(")")?;
        }
        variable.options = Options::parse(statement)?;
        Ok(Some(variable))
    }

    fn parse_element(&mut self, statement: &mut Statement) -> Outcome<()> {
        statement.skip_constraint_name()?;
        refuse_constraint(statement)?;
        if statement.eat("PRIMARY KEY (") {
            return self.set_key(statement.closed_list(Statement::name)?);
        }
        let name = statement.name()?;
        let (ty, tally) = parse_type(statement)?;
        if tally.is_some() && statement.next() == &Token::LParen {
            let help = "count whole units, such as millionths, and divide in a view: see docs/building/recipes.md";
            return Err(Fault::unsupported("a tally with decimals", help).or_at(statement.span()));
        }
        let precision = parse_precision(statement, ty)?;
        let column = Column { precision, ..Column::new(&name_of(&name), ty) };
        let mut field = Field { name, column, nullable: None, tally };
        let mut seen = Vec::new();
        while !matches!(statement.next(), Token::Comma | Token::RParen | Token::EOF) {
            let span = statement.span();
            let option = self.parse_option(&mut field, statement)?;
            if seen.contains(&option) {
                let message = format!("`{}` has {option} twice", field.column.name);
                return Err(Fault::new(message, "keep one of them").or_at(span));
            }
            seen.push(option);
        }
        self.fields.push(field);
        Ok(())
    }

    /// Reads one option of a column, and returns which it was.
    fn parse_option(
        &mut self,
        field: &mut Field,
        statement: &mut Statement,
    ) -> Outcome<&'static str> {
        statement.skip_constraint_name()?;
        refuse_constraint(statement)?;
        if statement.eat("PRIMARY KEY") {
            self.set_key(vec![field.name.clone()]).map(|()| "PRIMARY KEY")
        } else if let Some(nullable) = statement.choose(&[("NULL", true), ("NOT NULL", false)]) {
            field.nullable = Some(nullable);
            Ok("NULL or NOT NULL")
        } else if statement.eat("DEFAULT") {
            field.column.generated = statement.choose(Generated::ALL);
            if field.column.generated.is_some() {
                return Ok("DEFAULT");
            }
            let default = parse_default(statement, field.column.ty)?;
            field.column.default = default_value(&default, field.column.ty, &statement.misreadings)
                .map_err(Fault::at(&field.name))?;
            Ok("DEFAULT")
        } else if statement.eat("MERGE") {
            let merge = statement.choose(&[("MAX", Merge::Max), ("MIN", Merge::Min)]);
            field.column.merge = merge.ok_or_else(|| statement.expected("MAX or MIN"))?;
            Ok("MERGE")
        } else {
            let fault = statement.expected("`,`, `)`, PRIMARY KEY, NOT NULL, DEFAULT or MERGE");
            let advice = [
                ("[", "there are no arrays: put the elements in a table of their own"),
                ("COLLATE", "remove it: text is ordered by its bytes"),
                ("GENERATED ALWAYS AS (", "compute the column in a view"),
                ("GENERATED", dump::SEQUENCE_HELP),
            ];
            Err(match statement.choose(&advice) {
                Some(help) => fault.with_help(help),
                None => fault,
            })
        }
    }

    pub fn set_key(&mut self, key: Vec<Ident>) -> Outcome<()> {
        if self.key.is_some() {
            let help = "for a key of several columns, end the list with PRIMARY KEY (a, b)";
            return Err(Fault::new("there is a primary key already", help).or_at(key[0].span));
        }
        self.key = Some(key);
        Ok(())
    }

    pub fn declare(&self, draft: &mut Draft) -> Outcome<()> {
        let key_len = self.key_len()?;
        let tally = self.tally_kind(key_len)?;
        let columns = self.fields.iter().enumerate().map(|(index, field)| Column {
            nullable: field.nullable.unwrap_or(index >= key_len && tally.is_none()),
            ..field.column.clone()
        });
        let (name, columns) = (name_of(&self.name), columns.collect());
        let is_for_devices = self.is_local || self.options.is_for_devices == Some(true);
        let export = self.options.export.unwrap_or(Export::Never);
        let declared = match (tally, self.keep_all) {
            _ if self.options.is_for_devices.is_some() && (tally.is_some() || self.is_local) => {
                let message =
                    format!("`{name}` is a tally or local, so devices write it in any case");
                return Err(Fault::new(message, "remove its `writers`"));
            }
            (Some(_), Some(span)) => {
                let message = "a tally merges its writes, so they never conflict";
                return Err(Fault::new(message, "remove ON CONFLICT KEEP ALL").or_at(span));
            }
            (Some(kind), None) => draft.tally_with(&name, columns, kind, export, self.retention()?),
            (None, Some(span)) if is_for_devices => {
                let message = "in a table that devices write, the later of two inserts wins";
                return Err(Fault::new(message, "remove ON CONFLICT KEEP ALL").or_at(span));
            }
            (None, None) if is_for_devices && key_len > 0 => {
                draft.device_table(&name, columns, key_len, export, self.retention()?)
            }
            (None, _)
                if !is_for_devices
                    && (self.partition.is_some() || self.options.keep_days.is_some()) =>
            {
                let message = format!("`{name}` is no tally, so it cannot be partitioned");
                let help =
                    "add writers = 'devices', give it a value such as a COUNTER, or make it a SET";
                return Err(Fault::new(message, help));
            }
            (None, _) if !is_for_devices && self.options.export.is_some() => {
                let help = "add writers = 'devices', or remove its WITH: `driftwood export NAME` copies the rows of a table";
                return Err(Fault::new(format!("`{name}` is no tally, so it has no export"), help));
            }
            (None, _) if key_len == 0 => {
                let help = "mark the column that identifies a row, as in `id BIGINT PRIMARY KEY`";
                return Err(Fault::new(format!("`{name}` has no primary key"), help));
            }
            (None, Some(_)) => draft.table(&name, columns, key_len, Concurrent::KeepAll),
            (None, None) => draft.table(&name, columns, key_len, Concurrent::PickOne),
        };
        let spans: Vec<_> = self.fields.iter().map(|field| field.name.span).collect();
        declared.map(drop).map_err(|error| Fault::among(error, &spans))
    }

    fn retention(&self) -> Outcome<Retention> {
        let (is_local, Options { export, keep_days, .. }) = (self.is_local, &self.options);
        let Some(column) = &self.partition else {
            let fault = Fault::new("`keep` counts days", "put PARTITION BY (the day) before WITH");
            return keep_days.map_or(Ok(Retention { is_local, keep_days: None }), |_| Err(fault));
        };
        if self.fields.first().is_none_or(|first| first.column.name != name_of(column)) {
            let help = "declare a DATE as the key's first column, and name that";
            let message = "a tally is partitioned by the first column of its key";
            return Err(Fault::new(message, help).or_at(column.span));
        }
        if !is_local && export.is_none() {
            let help = "add WITH (export = 'also') to keep them in the export, or \
                        WITH (export = 'never') to discard them";
            let message = "the file must say what becomes of this tally's closed days";
            return Err(Fault::new(message, help).or_at(column.span));
        }
        Ok(Retention { is_local, keep_days: Some(keep_days.unwrap_or(KEEP_DAYS_DEFAULT)) })
    }

    /// Where the column with this name is declared.
    pub fn field(&self, name: &str) -> Option<&Ident> {
        self.fields.iter().find(|field| field.column.name == name).map(|field| &field.name)
    }

    fn key_len(&self) -> Outcome<usize> {
        let Some(key) = &self.key else {
            return Ok(if self.set.is_some() { self.fields.len() } else { 0 });
        };
        let names: Vec<_> = self.fields.iter().map(|field| field.column.name.as_str()).collect();
        for (index, part) in key.iter().enumerate() {
            let name = name_of(part);
            if !names.contains(&name.as_str()) {
                return Err(Fault::unknown("column", &name, names).or_at(part.span));
            }
            if names.get(index) != Some(&name.as_str()) {
                let message = format!("key column `{name}` is out of place");
                let help = "declare the key's columns first, once each, in the order of the key";
                return Err(Fault::new(message, help).or_at(part.span));
            }
        }
        Ok(key.len())
    }

    /// The kind of tally, if this is one. A tally is its key and, unless it is a set, one value.
    fn tally_kind(&self, key_len: usize) -> Outcome<Option<TallyKind>> {
        let value = self.fields.iter().position(|field| field.tally.is_some());
        let Some(kind) = self.set.or(value.and_then(|index| self.fields[index].tally)) else {
            return Ok(None);
        };
        let is_misplaced = |(index, field): &(usize, &Field)| {
            let is_value = field.tally.is_some();
            if *index < key_len { is_value } else { kind.is_set() || value != Some(*index) }
        };
        let Some((_, field)) = self.fields.iter().enumerate().find(is_misplaced) else {
            return Ok(Some(kind));
        };
        let help = if kind.is_set() {
            "a set has only plain columns, and they are all its key"
        } else {
            "a tally is a PRIMARY KEY of plain columns, then one value: put the rest in another table, or the kind of count in the key"
        };
        let message = format!("column `{}` does not fit in this tally", field.column.name);
        Err(Fault::new(message, help).or_at(field.name.span))
    }
}

/// The name after `CREATE TABLE` or `CREATE VIEW`.
pub(super) fn declared_name(statement: &mut Statement) -> Outcome<Ident> {
    let span = statement.span();
    if statement.eat("IF NOT EXISTS") {
        let help = "remove it: the file describes the whole application, from nothing";
        return Err(Fault::unsupported("IF NOT EXISTS", help).or_at(span));
    }
    statement.relation_name()
}

/// One operand, and the cast that `pg_dump` puts after it.
fn parse_default(statement: &mut Statement, ty: Type) -> Outcome<ast::Expr> {
    let operand = statement.parse(Parser::parse_prefix)?;
    if !statement.eat("::") {
        return Ok(operand);
    }
    let data_type = match statement.parse(Parser::parse_data_type)? {
        // That is how it writes a negative real.
        ast::DataType::Numeric(ast::ExactNumberInfo::None) if ty != Type::Numeric => {
            ast::DataType::DoublePrecision
        }
        other => other,
    };
    let kind = ast::CastKind::DoubleColon;
    Ok(ast::Expr::Cast { kind, expr: operand.into(), data_type, format: None })
}

fn parse_type(statement: &mut Statement) -> Outcome<(Type, Option<TallyKind>)> {
    if let Some(kind) = statement.choose(TALLIES) {
        return Ok((if kind == TallyKind::Flag { Type::Bool } else { Type::Int }, Some(kind)));
    }
    let Some(ty) = statement.choose(&Vec::from_iter(spellings())) else {
        let Token::Word(word) = statement.next() else { return Err(statement.expected("a type")) };
        let known = usual_types().chain(TALLIES.iter().map(|(name, _)| *name));
        return Err(unknown_type(&word.value, known).or_at(statement.span()));
    };
    Ok((ty, None))
}

fn parse_precision(statement: &mut Statement, ty: Type) -> Outcome<Option<Precision>> {
    let span = statement.span();
    if !statement.eat("(") {
        return Ok(None);
    }
    if ty != Type::Numeric {
        let fault = Fault::unsupported("a length or a precision", &format!("write plain {ty}"));
        return Err(fault.or_at(span));
    }
    let digits = statement.parse(Parser::parse_literal_uint)?;
    let scale = if statement.eat(",") { statement.parse(Parser::parse_literal_uint)? } else { 0 };
    statement.expect(")")?;
    coercion::precision(digits, scale.cast_signed()).map(Some).map_err(|fault| fault.or_at(span))
}

pub(super) fn refuse_constraint(statement: &mut Statement) -> Outcome<()> {
    let span = statement.span();
    let constraints = ["UNIQUE", "CHECK", "REFERENCES", "FOREIGN KEY"];
    let Some(constraint) = constraints.into_iter().find(|phrase| statement.eat(phrase)) else {
        return Ok(());
    };
    let help = "replicas that write apart cannot enforce it: filter or join in a view instead";
    Err(Fault::unsupported(constraint, help).or_at(span))
}
