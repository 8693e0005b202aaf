//! Files that an operator imports.

use driftwood_text::{
    Lines,
    cell::{self, Decimal},
    csv::{Dialect, Record, write_field},
};

use super::{Samples, named};

/// Reads CSV, and each field as every type. A field that is written again must read the same.
pub fn csv(input: &[u8]) -> Option<()> {
    let dialect = Dialect { separator: b',', is_padded: false };
    let (mut record, mut again) = (Record::default(), Record::default());
    for is_padded in [true, false] {
        let mut lines = Lines::new(std::io::BufReader::new(driftwood_text::decode(input)));
        while record.read(&mut lines, Dialect { is_padded, ..dialect }).ok()? {
            for text in record.fields().filter_map(|field| str::from_utf8(field.bytes).ok()) {
                read_as_every_type(text);
                let mut written = Vec::new();
                write_field(&mut written, text, dialect.separator);
                assert!(again.read(&mut Lines::new(&written[..]), dialect).unwrap());
                assert!(again.fields().map(|field| field.bytes).eq([text.as_bytes()]));
            }
        }
    }
    Some(())
}

fn read_as_every_type(text: &str) {
    _ = (cell::boolean(text), cell::bytes(text));
    for decimal in [Decimal::Point, Decimal::Comma, Decimal::LikelyPoint, Decimal::Unknown] {
        if let (Ok(exact), Ok(real)) = (cell::exact(text, decimal), cell::real(text, decimal)) {
            assert_eq!(exact.parse(), Ok(real), "{text}");
        }
        if let (Ok(integer), Ok(real)) = (cell::integer(text, decimal), cell::real(text, decimal)) {
            assert_eq!(integer as f64, real, "{text}");
        }
    }
}

pub fn csv_files() -> Samples {
    named([
        ("postgresql.csv", "id,name,price,on,bytes\n1,,1e+20,t,\\x0aff\n2,\"a\"\"\nb\",-2.5,f,\n"),
        ("pandas.csv", ",id,on,bytes\n0,7.0,True,b'\\n\\xff'\n"),
        (
            "spreadsheet.csv",
            "\u{feff}ID,Price\r\n\"1,000\",\"1.234,5\"\r\n,\r\n1.50E+02, 1 000\r\n",
        ),
    ])
}
