//! Forms that compile, but not to what their author or PostgreSQL would take them for.
//!
//! Stored files keep those meanings, so the forms are refused only in [new files](super::new_file).

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use sqlparser::{
    ast,
    dialect::{Dialect, Precedence},
    parser::Parser,
    tokenizer::{Span, Token, TokenWithSpan, Whitespace},
};

use super::{
    Fault, STACK_BYTES, compile,
    error::offset,
    expression::Expressions,
    statement::{Syntax, tokenize},
};
use crate::{Expr, Function, Type, Value};

/// The forms that are met while a file is compiled. Its clones share one list.
#[derive(Clone, Default)]
pub(super) struct Misreadings(Rc<RefCell<BTreeMap<(Span, String), Fault>>>);

impl Misreadings {
    /// One that is bound twice is noted once.
    pub fn note(&self, fault: Fault) {
        self.0.borrow_mut().insert((fault.span, fault.message.clone()), fault);
    }
}

/// Every such form in `source`.
pub(super) fn find(source: &str) -> Vec<Fault> {
    let mut tokens = tokenize(source).unwrap_or_default();
    let mut faults = Vec::from_iter(tokens.iter().filter_map(endless_comment));
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    faults.extend(
        tokens
            .iter()
            .zip(tokens.iter().skip(1))
            .filter_map(|(before, token)| Some(spelling(before, token, source)?.or_at(token.span))),
    );
    faults.extend(joined_names_of_claims(tokens));
    let bound = Misreadings::default();
    // An application that was built in Rust has no source to compile.
    _ = stacker::grow(STACK_BYTES, || compile(source, &bound));
    faults.extend(bound.0.take().into_values());
    faults
}

/// Here `||` binds tighter than the arrows. In PostgreSQL they are equal, and go from the left.
fn joined_names_of_claims(tokens: Vec<TokenWithSpan>) -> Vec<Fault> {
    let (mut parser, mut faults) =
        (Parser::new(&Syntax).with_tokens_with_locations(tokens), Vec::new());
    loop {
        let TokenWithSpan { token, span } = parser.next_token();
        match token {
            Token::EOF => return faults,
            Token::Arrow | Token::LongArrow => {
                if let Ok(
                    name @ ast::Expr::BinaryOp { op: ast::BinaryOperator::StringConcat, .. },
                ) = parser.parse_subexpr(Syntax.prec_value(Precedence::PgOther))
                {
                    let message = format!("all of `{name}` is read as the claim's name");
                    let help =
                        "to add text to a claim's value, write (auth.jwt()->>'name') || 'text'";
                    faults.push(Fault::new(message, help).or_at(span));
                }
            }
            _ => {}
        }
    }
}

/// A `--` comment ends only at an LF, so in a file whose lines end in CR it hides all that follows.
pub(super) fn endless_comment(token: &TokenWithSpan) -> Option<Fault> {
    let Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) = &token.token else {
        return None;
    };
    let message = "this comment hides the lines after it, because they end in CR alone";
    let help = "save the file with LF or CRLF line ends";
    comment.trim_end().contains('\r').then(|| Fault::new(message, help).or_at(token.span))
}

/// What goes wrong as the file is cut into tokens.
fn spelling(before: &TokenWithSpan, token: &TokenWithSpan, source: &str) -> Option<Fault> {
    let (message, help) = match (&before.token, &token.token) {
        (Token::Number(number, _), Token::Word(word)) if before.span.end == token.span.start => (
            format!("`{number}{word}` is read as {number} and then a name"),
            "write a number with digits alone, and a space before any word that follows it",
        ),
        (_, Token::Word(word))
            if word.quote_style.is_none()
                && ["ISNULL", "NOTNULL"].contains(&&*word.value.to_ascii_uppercase()) =>
        {
            (
                format!("`{word}` is read as a name"),
                "write IS NULL or IS NOT NULL, or quote the name",
            )
        }
        (_, Token::HexStringLiteral(digits))
            if source[offset(source, token.span.start)..].starts_with('0') =>
        {
            (
                format!("`0x{digits}` is read as bytes"),
                "write a number in decimal, or bytes as X'0aff'",
            )
        }
        (Token::SingleQuotedString(_), Token::SingleQuotedString(text)) => (
            format!("{} is read as a name", Value::from(&**text)),
            "to join two texts, write || between them",
        ),
        (_, Token::SingleQuotedString(text)) if text.contains('\r') => (
            format!("the text {text:?} takes a CR from this file's line ends"),
            "save the file with LF line ends, or write a CR that is meant as X'0d'::TEXT",
        ),
        _ => return None,
    };
    Some(Fault::new(message, help))
}

impl Expressions<'_> {
    /// Notes `fault`, if there is one, at `syntax`.
    pub(super) fn misread(&self, syntax: &ast::Expr, fault: Option<Fault>) {
        fault.into_iter().for_each(|it| self.misreadings.note(Fault::within(syntax)(it)));
    }

    pub(super) fn misread_cast(&self, operand: &Expr, to: Type) -> Option<Fault> {
        if to == Type::Text && self.is_zoneless(operand) {
            let message = "a date plus an interval is a TIMESTAMPTZ, so its text ends in +00";
            return Some(Fault::new(message, "cast the date to TIMESTAMPTZ first"));
        }
        misread_constant(operand, to)
    }

    /// The `arguments` have not been widened yet.
    pub(super) fn misread_call(&self, function: Function, arguments: &[Expr]) -> Option<Fault> {
        let (message, help) = match (function, arguments) {
            // In PostgreSQL a backslash escapes unless there is an `ESCAPE`.
            (Function::Like { escape: None }, [_, pattern]) => {
                let has_backslash = |it: &Expr| matches!(it, Expr::Literal(Value::Text(text)) if text.contains('\\'));
                let part = first(pattern, &has_backslash)?.eval(&[]);
                (
                    format!("the backslash in the pattern {part} escapes nothing"),
                    r"add ESCAPE '\' for it to escape, as in PostgreSQL; if it is a plain character, name another escape",
                )
            }
            (Function::InSplit, [_, _, separator])
                if separator.domain(&self.row).ok()?.nullable =>
            {
                (
                    "this separator may be NULL, which gives NULL and not each character".into(),
                    "give a separator that cannot be NULL, as COALESCE does",
                )
            }
            (Function::NullIf, [kept, other])
                if [kept, other].map(|it| self.type_of(it))
                    == [Type::Date, Type::Timestamp].map(Some) =>
            {
                ("NULLIF of a date and a time gives a time".into(), "cast one to the other's type")
            }
            _ => return None,
        };
        Some(Fault::new(message, help))
    }

    /// Whether PostgreSQL may give it the type `TIMESTAMP`, which has no time zone.
    fn is_zoneless(&self, time: &Expr) -> bool {
        let is_time = |it: &&Expr| self.type_of(it) == Some(Type::Timestamp);
        let times = Vec::from_iter(time.operands().filter(is_time));
        self.shifted_dates.contains(time)
            || is_time(&time)
                && !matches!(time, Expr::Call(Function::Cast(_), _))
                && !times.is_empty()
                && times.into_iter().all(|it| self.is_zoneless(it))
    }

    pub(super) fn type_of(&self, expr: &Expr) -> Option<Type> {
        expr.domain(&self.row).ok()?.ty
    }
}

/// Judges the cast of each text constant that `operand` may be.
fn misread_constant(operand: &Expr, to: Type) -> Option<Fault> {
    let is_variable = |it: &Expr| {
        matches!(it, Expr::Column(_) | Expr::Claim(_) | Expr::InQuery(..) | Expr::Today)
    };
    if first(operand, &is_variable).is_some() {
        return choices(operand).into_iter().find_map(|it| misread_constant(it, to));
    }
    let quoted = operand.eval(&[]);
    let cast = Expr::Call(Function::Cast(to), vec![Expr::Literal(quoted.clone())]);
    let (message, help) = if quoted.as_text()?.contains('\\') && to == Type::Bytes {
        (
            format!("{quoted} is cast to the bytes of those very characters, with no escapes"),
            "write bytes as X'0aff'",
        )
    } else if cast.eval(&[]) == Value::Null {
        (
            format!("{quoted} is no {to} here, so the cast gives NULL"),
            "write TRUE, FALSE, a finite number in decimal, or NULL",
        )
    } else {
        return None;
    };
    Some(Fault::new(message, help))
}

/// The operands that `expr` may give as they are.
fn choices(expr: &Expr) -> Vec<&Expr> {
    use Function::{Case, Cast, Coalesce, Greatest, Least, NullIf};
    match expr {
        Expr::Call(Coalesce | Greatest | Least | Cast(Type::Text), all) => all.iter().collect(),
        Expr::Call(NullIf, all) => all.iter().take(1).collect(),
        Expr::Call(Case, arms) => arms.chunks(2).filter_map(<[_]>::last).collect(),
        _ => Vec::new(),
    }
}

/// The first part of `expr` that passes `test`.
fn first<'e>(expr: &'e Expr, test: &impl Fn(&Expr) -> bool) -> Option<&'e Expr> {
    test(expr).then_some(expr).or_else(|| expr.operands().find_map(|it| first(it, test)))
}
