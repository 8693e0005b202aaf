//! Forms that compile, but not to what their author or PostgreSQL would take them for.
//!
//! Stored files keep those meanings, so the forms are refused only in [new files](super::new_file).

use sqlparser::{
    ast,
    dialect::{Dialect, Precedence},
    parser::Parser,
    tokenizer::{Token, TokenWithSpan, Whitespace},
};

use super::{
    Fault,
    error::offset,
    statement::{Syntax, is_word, tokenize},
    variable::type_starting,
};
use crate::{Expr, Function, Type, Value};

/// Every such form in `source`.
pub(super) fn find(source: &str) -> impl Iterator<Item = Fault> {
    let mut tokens = tokenize(source).unwrap_or_default();
    let comments = Vec::from_iter(tokens.iter().filter_map(endless_comment));
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let claims = joined_names_of_claims(tokens.clone());
    let others = (1..tokens.len()).filter_map(move |at| {
        let (before, token, after) = (&tokens[at - 1], &tokens[at], &tokens[at + 1..]);
        let fault = match &token.token {
            Token::SingleQuotedString(text) => text_constant(text, &before.token, after),
            like if is_word(like, "LIKE") => backslash_in_pattern(after),
            _ => word_or_number(before, token, source),
        };
        Some(fault?.or_at(token.span))
    });
    comments.into_iter().chain(claims).chain(others)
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

fn word_or_number(before: &TokenWithSpan, token: &TokenWithSpan, source: &str) -> Option<Fault> {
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
        _ => return None,
    };
    Some(Fault::new(message, help))
}

fn text_constant(text: &str, before: &Token, after: &[TokenWithSpan]) -> Option<Fault> {
    let quoted = Value::from(text);
    let cast = |to| Expr::Call(Function::Cast(to), vec![Expr::Literal(quoted.clone())]).eval(&[]);
    let (message, help) = match cast_target(after) {
        _ if matches!(before, Token::SingleQuotedString(_)) => {
            (format!("{quoted} is read as a name"), "to join two texts, write || between them")
        }
        _ if text.contains('\r') => (
            format!("the text {text:?} takes a CR from this file's line ends"),
            "save the file with LF line ends, or write a CR that is meant as X'0d'::TEXT",
        ),
        // It names a claim, and it is the claim that is cast.
        _ if matches!(before, Token::Arrow | Token::LongArrow) => return None,
        Some(Type::Bytes) if text.contains('\\') => (
            format!("{quoted} is cast to the bytes of those very characters, with no escapes"),
            "write bytes as X'0aff'",
        ),
        Some(to) if cast(to) == Value::Null => (
            format!("{quoted} is no {to} here, so the cast gives NULL"),
            "write TRUE, FALSE, a finite number in decimal, or NULL",
        ),
        _ => return None,
    };
    Some(Fault::new(message, help))
}

/// The type to which the constant before `tokens` is cast, past any casts to text.
fn cast_target(mut tokens: &[TokenWithSpan]) -> Option<Type> {
    loop {
        let (first, rest) = tokens.split_first()?;
        tokens = match &first.token {
            Token::RParen => rest,
            token if *token == Token::DoubleColon || is_word(token, "AS") => {
                // `AS bool` may also name a column. Only in a CAST does a parenthesis follow.
                let (ty, words) = type_starting(rest)?;
                let is_closed = rest.get(words).is_some_and(|it| it.token == Token::RParen);
                if ty != Type::Text {
                    return (is_closed || *token == Token::DoubleColon).then_some(ty);
                }
                &rest[words..]
            }
            _ => return None,
        };
    }
}

/// `tokens` follow a `LIKE`. In PostgreSQL a backslash escapes unless there is an `ESCAPE`.
fn backslash_in_pattern(tokens: &[TokenWithSpan]) -> Option<Fault> {
    let (mut depth, mut awaits_operand, mut found) = (0_usize, true, None);
    for TokenWithSpan { token, span } in tokens {
        match token {
            Token::LParen => depth += 1,
            Token::RParen if depth > 0 => depth -= 1,
            _ if is_word(token, "CASE") => depth += 1,
            _ if is_word(token, "END") && depth > 0 => depth -= 1,
            Token::SingleQuotedString(text) if text.contains('\\') => found = Some((token, span)),
            Token::SemiColon => break,
            _ if depth > 0 => {}
            _ if is_word(token, "ESCAPE") => return None,
            Token::StringConcat | Token::DoubleColon | Token::Period => {}
            _ if awaits_operand => {}
            _ => break,
        }
        awaits_operand = matches!(token, Token::StringConcat | Token::DoubleColon | Token::Period);
    }
    let (pattern, span) = found?;
    let message = format!("the backslash in the pattern {pattern} escapes nothing");
    let help = r"add ESCAPE '\' for it to escape, as in PostgreSQL; if it is a plain character, name another escape";
    Some(Fault::new(message, help).or_at(*span))
}
