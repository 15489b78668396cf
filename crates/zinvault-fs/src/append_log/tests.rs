use tempfile::NamedTempFile;

use super::*;

/// Writes a streamed record and two appends, and returns the file's bytes with the records.
fn write_log(file: &NamedTempFile) -> (Vec<u8>, Vec<Record>) {
    LogWriter::begin_streamed_record(file.as_file()).unwrap();
    file.as_file().write_all(b"streamed").unwrap();
    let (mut writer, record) = LogWriter::finish_streamed_record(file.path(), file.as_file(), vec![0]).unwrap();
    let mut records = vec![record];
    for group in [&[&b"one"[..], b"", b"three"][..], &[b""]] {
        let new_records = group.iter().map(|&content| NewRecord { payload: content.repeat(2), content });
        records.extend(writer.append_records(file.as_file(), new_records).unwrap());
    }
    (std::fs::read(file).unwrap(), records)
}

fn scan_bytes(file: &NamedTempFile, bytes: &[u8]) -> LogScan {
    file.as_file().write_all_at(bytes, 0).and_then(|()| file.as_file().set_len(bytes.len() as u64)).unwrap();
    scan_log(file.path(), file.as_file()).unwrap()
}

#[test]
fn every_flipped_bit_outside_the_content_is_noticed_and_loses_no_record() {
    let file = NamedTempFile::new().unwrap();
    let (mut bytes, records) = write_log(&file);
    assert_eq!(&bytes[records[3].content.start as usize..records[3].content.end as usize], b"three");
    for bit_index in 0..8 * bytes.len() {
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        let scan = scan_bytes(&file, &bytes);
        let is_content = records.iter().any(|record| record.content.contains(&(bit_index as u64 / 8)));
        assert_eq!((&scan.records, scan.integrity == Integrity::Intact), (&records, is_content), "bit {bit_index}");
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    }
}

#[test]
fn record_without_an_intact_copy_is_reported_and_costs_no_other() {
    let file = NamedTempFile::new().unwrap();
    let (mut bytes, records) = write_log(&file);
    bytes[..records[0].content.end as usize + 2 * FRAME_HEADER_LENGTH].fill(0);
    let scan = scan_bytes(&file, &bytes);
    assert_eq!((&scan.records[..], scan.integrity), (&records[1..], Integrity::RecordsLost));
}

#[test]
fn log_is_appendable_after_a_tear_at_any_length() {
    let file = NamedTempFile::new().unwrap();
    let (bytes, records) = write_log(&file);
    for length in 0..bytes.len() {
        let mut scan = scan_bytes(&file, &bytes[..length]);
        assert!(records.starts_with(&scan.records) && scan.integrity <= Integrity::TornTail, "length {length}");
        scan.records.extend(scan.writer.append_records(file.as_file(), [vec![9].into()]).unwrap());
        assert_eq!(scan_log(file.path(), file.as_file()).unwrap().records, scan.records, "length {length}");
    }
}

#[test]
fn append_does_not_complete_a_torn_frame_whose_payload_ends_with_zeros() {
    let file = NamedTempFile::new().unwrap();
    let new_records = [NewRecord { payload: vec![1], content: b"content" }, vec![2, 0, 0, 0].into()];
    let records = LogWriter::new(file.path()).append_records(file.as_file(), new_records).unwrap();
    let bytes = std::fs::read(&file).unwrap();
    let mut scan = scan_bytes(&file, &bytes[..records[0].content.start as usize - 2]);
    assert_eq!(scan.records, records[..1]);
    scan.records.extend(scan.writer.append_records(file.as_file(), [vec![9].into()]).unwrap());
    assert_eq!(scan_log(file.path(), file.as_file()).unwrap().records, scan.records);
}

#[test]
fn content_cannot_pass_as_records_without_the_file_name() {
    let (file, other_file) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
    assert_eq!(scan_bytes(&file, &write_log(&other_file).0).records, []);
}

#[test]
fn log_of_a_later_release_is_an_error() {
    let (file, mut header) = (NamedTempFile::new().unwrap(), Vec::new());
    crate::frame::append_frame(&mut header, b"\x03zinvault-log");
    std::fs::write(&file, header).unwrap();
    assert!(scan_log(file.path(), file.as_file()).unwrap_err().to_string().contains("format version is 3"));
}
