//! An `i128` in as few bytes as it needs, after their number. Every payment rewrites two balances, each with seven of them.

use borsh::BorshDeserialize;
use borsh::io::{ErrorKind, Read, Result, Write};

pub fn write(number: &i128, writer: &mut impl Write) -> Result<()> {
    let length = (i128::BITS - number.leading_zeros()).div_ceil(8) as u8;
    writer.write_all(&[length])?;
    writer.write_all(&number.to_le_bytes()[..length.into()])
}

pub fn read(reader: &mut impl Read) -> Result<i128> {
    let (length, mut bytes) = (usize::from(u8::deserialize_reader(reader)?), [0; 16]);
    reader.read_exact(bytes.get_mut(..length).ok_or(ErrorKind::InvalidData)?)?;
    Ok(i128::from_le_bytes(bytes))
}

#[test]
fn every_number_is_read_as_it_was_written() {
    for (number, length) in [
        (0, 1),
        (255, 2),
        (256, 3),
        (-1, 17),
        (i128::MAX, 17),
        (i128::MIN, 17),
    ] {
        let mut bytes = Vec::new();
        write(&number, &mut bytes).unwrap();
        assert_eq!((read(&mut &*bytes).unwrap(), bytes.len()), (number, length));
    }
    assert!(read(&mut &[17; 18][..]).is_err());
}
