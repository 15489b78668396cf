//! A report in PREMIS 3.0: an object and a fixity check for each file, and an agent for each holder.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Result, ensure};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use zinvault_client::DeclaredFields;

use super::progress::ProgressFile;
use super::record::{CopyRecord, FileResult, Record};
use crate::output::format_declaration;

const ROOT_ATTRIBUTES: [(&str, &str); 4] = [
    ("xmlns", "http://www.loc.gov/premis/v3"),
    ("xmlns:xsi", "http://www.w3.org/2001/XMLSchema-instance"),
    ("xsi:schemaLocation", "http://www.loc.gov/premis/v3 https://www.loc.gov/standards/premis/v3/premis-v3-0.xsd"),
    ("version", "3.0"),
];
const PROGRAM: &str = concat!("zinvault ", env!("CARGO_PKG_VERSION"));
const OPERATOR_ID_TYPE: &str = "Zinvault operator id";
const PROGRAM_ID_TYPE: &str = "software";

/// An element with either text or children.
struct Element {
    name: String,
    text: String,
    children: Vec<Element>,
}

fn build_leaf(name: &str, text: impl ToString) -> Element {
    Element { name: name.into(), text: text.to_string(), children: Vec::new() }
}

fn build_parent(name: &str, children: impl IntoIterator<Item = Element>) -> Element {
    Element { name: name.into(), text: String::new(), children: children.into_iter().collect() }
}

/// Builds the element `name` with its children `nameType` and `nameValue`.
fn build_identifier(name: &str, (kind, value): (&str, impl ToString)) -> Element {
    build_parent(name, [build_leaf(&format!("{name}Type"), kind), build_leaf(&format!("{name}Value"), value)])
}

impl Element {
    fn write_to(&self, writer: &mut Writer<&mut dyn Write>) -> io::Result<()> {
        let element = writer.create_element(&self.name);
        let element = element.with_attributes((self.name == "object").then_some(("xsi:type", "file")));
        // XML cannot hold most control characters, and a parser changes the others.
        let is_invalid = |character: char| character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}');
        match &self.children[..] {
            [] => element.write_text_content(BytesText::new(&self.text.replace(is_invalid, "\u{fffd}"))),
            children => element.write_inner_content(|writer| children.iter().try_for_each(|it| it.write_to(writer))),
        }
        .map(drop)
    }
}

/// Several paths may have one file, so the exact path identifies an object, in percent-encoding.
fn identify_object(record: &Record) -> Option<(&'static str, String)> {
    let encode_path = |path: Vec<u8>| urlencoding::encode_binary(&path).replace("%2F", "/");
    let file_id = record.file_id?;
    Some(record.get_path_bytes().map_or(("BLAKE3", file_id.to_string()), |path| ("Zinvault path", encode_path(path))))
}

fn build_object(record: &Record) -> Option<Element> {
    let digests = [("SHA-256", record.sha256), ("BLAKE3", record.file_id)].into_iter();
    let fixities = digests.filter_map(|(algorithm, digest)| {
        Some(build_parent(
            "fixity",
            [build_leaf("messageDigestAlgorithm", algorithm), build_leaf("messageDigest", digest?)],
        ))
    });
    let format_name = if record.plaintext_sha256.is_some() { "Zinvault private file" } else { "unknown" };
    let designation = build_parent("formatDesignation", [build_leaf("formatName", format_name)]);
    let note =
        record.plaintext_sha256.map(|digest| build_leaf("formatNote", format!("the plaintext's SHA-256 is {digest}")));
    let format = build_parent("format", [designation].into_iter().chain(note));
    let characteristics = fixities.chain(record.size.map(|size| build_leaf("size", size))).chain([format]);
    let children = [
        build_identifier("objectIdentifier", identify_object(record)?),
        build_parent("objectCharacteristics", characteristics),
    ];
    Some(build_parent(
        "object",
        children.into_iter().chain(record.path.as_ref().map(|it| build_leaf("originalName", it))),
    ))
}

fn build_agent_link(identifier: (&str, impl ToString), role: &str) -> Element {
    let mut link = build_identifier("linkingAgentIdentifier", identifier);
    link.children.push(build_leaf("linkingAgentRole", role));
    link
}

fn build_event(index: usize, record: &Record) -> Element {
    let outcome = match record.result {
        FileResult::Passed => "pass",
        FileResult::Failed => "fail",
        FileResult::Expired => "expired",
        FileResult::Unchecked => "unchecked",
    };
    let notes = record.cause.clone().into_iter().chain(record.replicas.iter().map(CopyRecord::to_string));
    let details = notes.map(|note| build_parent("eventOutcomeDetail", [build_leaf("eventOutcomeDetailNote", note)]));
    let mut children = vec![
        build_identifier("eventIdentifier", ("local", format!("{}/{index}", record.checked_at))),
        build_leaf("eventType", "fixity check"),
        build_leaf("eventDateTime", &record.checked_at),
    ];
    let method = record.describe_method().map(|text| build_leaf("eventDetail", text));
    children.extend(method.map(|detail| build_parent("eventDetailInformation", [detail])));
    children.push(build_parent(
        "eventOutcomeInformation",
        [build_leaf("eventOutcome", outcome)].into_iter().chain(details),
    ));
    children.push(build_agent_link((PROGRAM_ID_TYPE, PROGRAM), "executing program"));
    children
        .extend(record.replicas.iter().map(|copy| build_agent_link((OPERATOR_ID_TYPE, copy.operator_id), "holder")));
    children.extend(identify_object(record).map(|identifier| build_identifier("linkingObjectIdentifier", identifier)));
    build_parent("event", children)
}

fn build_holder_agent(CopyRecord { operator_id, name, site, region, .. }: CopyRecord) -> Element {
    let mut children = vec![build_identifier("agentIdentifier", (OPERATOR_ID_TYPE, operator_id))];
    children.extend(name.map(|name| build_leaf("agentName", name)));
    children.push(build_leaf("agentType", "organization"));
    let location = format_declaration(&DeclaredFields { name: None, site, region });
    children.extend((!location.is_empty()).then(|| build_leaf("agentNote", location.trim())));
    build_parent("agent", children)
}

/// The schema requires all objects, then all events, and then all agents.
fn write_elements(progress: &ProgressFile, writer: &mut Writer<&mut dyn Write>) -> Result<()> {
    for record in progress.read_records()? {
        build_object(&record?).iter().try_for_each(|object| object.write_to(writer))?;
    }
    let mut holders = BTreeMap::new();
    for (index, record) in progress.read_records()?.enumerate() {
        let record = record?;
        build_event(index, &record).write_to(writer)?;
        holders.extend(record.replicas.into_iter().map(|copy| (copy.operator_id, copy)));
    }
    let program =
        [build_identifier("agentIdentifier", (PROGRAM_ID_TYPE, PROGRAM)), build_leaf("agentType", "software")];
    let mut agents = [build_parent("agent", program)].into_iter().chain(holders.into_values().map(build_holder_agent));
    Ok(agents.try_for_each(|agent| agent.write_to(writer))?)
}

pub fn write_premis(progress: &ProgressFile, file: &mut dyn Write) -> Result<()> {
    ensure!(progress.summary.count_files() > 0, "PREMIS needs at least one file, and the audit has found none");
    let mut writer = Writer::new_with_indent(file, b' ', 1);
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let root = writer.create_element("premis").with_attributes(ROOT_ATTRIBUTES);
    root.write_inner_content(|writer| write_elements(progress, writer).map_err(io::Error::other))?;
    Ok(writer.into_inner().write_all(b"\n")?)
}
