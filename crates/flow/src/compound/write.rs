//! From a row of a compound to the writes of its parts.

use super::{Compound, Part, PartKind, sketch};
use crate::{
    App, Column, EditError, Key, Numeric, Relation, RelationId, TallyKind, TallyOp, Value,
};

impl Compound {
    /// The writes that merge `row` into it. A value that is null, or a flag that is false, makes none.
    pub fn writes(&self, row: &[Value]) -> Result<Vec<(RelationId, Key, TallyOp)>, EditError> {
        let (key, values) = row.split_at(self.row.key_len.min(row.len()));
        if !self.row.accepts_key(key) {
            return Err(self.refusal(self.row.key_problem(key)));
        }
        let mut writes = Vec::new();
        for ((part, column), value) in self.parts.iter().zip(self.values()).zip(values) {
            let is_lowered =
                part.kind == PartKind::Plain(TallyKind::Flag) && *value == false.into();
            if *value != Value::Null && !is_lowered {
                let problem = |why| self.refusal(format!("`{}` {why}", column.name));
                let (key, op) = part.write(key, column, value).map_err(problem)?;
                writes.push((part.tally, key, op));
            }
        }
        if writes.is_empty() { Err(self.misuse()) } else { Ok(writes) }
    }

    /// The error for any write but an insert that gives a value.
    pub fn misuse(&self) -> EditError {
        let names = Vec::from_iter(self.values().iter().map(|it| it.name.as_str()));
        self.refusal(format!("insert a row with its key and a value for {}", names.join(" or ")))
    }

    fn values(&self) -> &[Column] {
        &self.row.columns[self.row.key_len..]
    }

    fn refusal(&self, problem: String) -> EditError {
        EditError::Compound { table: self.row.name.clone(), problem }
    }
}

impl Part {
    fn write(
        &self,
        key: &[Value],
        column: &Column,
        value: &Value,
    ) -> Result<(Key, TallyOp), String> {
        let with = |last: Value| Key::new([key, &[last]].concat());
        let value = match (value, self.kind) {
            (&Value::Int(whole), PartKind::Decimal(..)) => &Numeric::from(whole).into(),
            _ => value,
        };
        if value.type_of() != Some(column.ty) || column.precision_exceeded_by(value).is_some() {
            let found = value.type_of().filter(|it| *it != column.ty);
            let found = found.map_or_else(|| value.to_string(), |it| it.to_string());
            return Err(format!("takes a {}, not {found}", column.type_name()));
        }
        let number = match (self.kind, value) {
            (PartKind::Once, _)
                if Relation::key_bytes(&with(value.clone())) > Relation::KEY_BYTES_MAX =>
            {
                return Err(format!(
                    "and the key may take {} bytes in all",
                    Relation::KEY_BYTES_MAX
                ));
            }
            (PartKind::Once, _) => return Ok((with(value.clone()), TallyOp::Insert)),
            (PartKind::Distinct, Value::Text(text)) => {
                let (register, rank) = sketch::observe(text);
                return Ok((with(register.into()), TallyOp::Offer(rank)));
            }
            (PartKind::Decimal(_, precision), Value::Numeric(number)) => {
                number.units(precision.scale(), false) as i64
            }
            _ => value.as_int().unwrap_or_default(),
        };
        let kind = self.kind.tally_kind();
        let op = match kind {
            TallyKind::Counter | TallyKind::PnCounter => TallyOp::Add(number),
            TallyKind::Max | TallyKind::Min => TallyOp::Offer(number),
            _ => TallyOp::Insert,
        };
        kind.amount(op, Default::default())
            .map_err(|why| format!("cannot take that, since {why}"))?;
        Ok((Key::new(key.iter().cloned()), op))
    }
}

impl App {
    /// Refuses to write `key` of `tally` if it names no register of an estimate, or would bind a
    /// single-assignment variable to a second value. `is_known` says whether any key that is known to
    /// be in `tally` starts with some values.
    pub fn check_part(
        &self,
        tally: RelationId,
        key: &[Value],
        is_known: impl Fn(&[Value]) -> bool,
    ) -> Result<(), EditError> {
        let (Some(compound), [own @ .., last]) = (self.compound_of(tally), key) else {
            return Ok(());
        };
        let is_register = last.as_int().is_some_and(|it| (0..sketch::REGISTERS).contains(&it));
        let problem = match compound.parts[0].kind {
            PartKind::Once if is_known(own) && !is_known(key) => {
                "that key is already bound to another value; read it".into()
            }
            PartKind::Distinct if !is_register => {
                format!("its registers are 0 to {}; insert a text", sketch::REGISTERS - 1)
            }
            _ => return Ok(()),
        };
        Err(compound.refusal(problem))
    }
}
