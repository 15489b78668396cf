"""Follows docs/reference/receipt-format.md without the Rust library, to test that the page is complete and right."""

import base64
import datetime
import io
import itertools
from types import SimpleNamespace

import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

LOCK_ROUND = 2**64 - 1
MARKER = b"\xff" * 7


class RejectionError(Exception):
    pass


def require(condition):
    if not condition:
        raise RejectionError


def encode_integer(value, length):
    return value.to_bytes(length, "little")


def encode_string(text):
    return encode_integer(len(text), 4) + text.encode()


def hash_value(domain, value):
    return blake3.blake3(encode_string(domain) + value, key=b"zinvault/v1/domain-tagged-value\0").digest()


def compute_root(leaf, index, leaf_count, path):
    require(index < leaf_count and (leaf_count == 1) == (not path))
    if leaf_count == 1:
        return leaf
    left_count = 1 << (leaf_count - 1).bit_length() - 1
    if index < left_count:
        children = compute_root(leaf, index, left_count, path[:-1]) + path[-1]
    else:
        children = path[-1] + compute_root(leaf, index - left_count, leaf_count - left_count, path[:-1])
    return blake3.blake3(children, key=b"zinvault/v1/merkle-parent-node\0\0").digest()


def check_signature(key, signature, domain, network_id, value):
    try:
        message = hash_value("signature", encode_string(domain) + network_id + value)
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature as error:
        raise RejectionError from error


def read_bytes(stream, length):
    data = stream.read(length)
    require(len(data) == length)
    return data


def define_bytes(length):
    return lambda stream: read_bytes(stream, length)


def define_integer(length):
    return lambda stream: int.from_bytes(read_bytes(stream, length), "little")


def define_list(read_item):
    return lambda stream: [read_item(stream) for _ in range(U32(stream))]


def define_option(read_item):
    def read_option(stream):
        tag = U8(stream)
        require(tag <= 1)
        return read_item(stream) if tag else None

    return read_option


def define_struct(**fields):
    def read_struct(stream):
        start = stream.tell()
        values = {name: read_field(stream) for name, read_field in fields.items()}
        return SimpleNamespace(**values, encoding=stream.getvalue()[start : stream.tell()])

    return read_struct


U8, U16, U32, U64 = map(define_integer, [1, 2, 4, 8])
HASH, SIGNATURE = define_bytes(32), define_bytes(64)
PATH = define_list(HASH)
HEADER_FIELDS = {
    "height": U64,
    "parent_hash": HASH,
    "parent_witness": define_option(define_bytes(98)),
    "timestamp_ms": U64,
    "producer_id": HASH,
    "producer_key": HASH,
    "records_root": HASH,
    "proofs_root": HASH,
    "outcomes_root": HASH,
    "outcome_count": U32,
    "state_root": HASH,
    "voter_set_hash": HASH,
    "next_voter_set_hash": HASH,
    "history_root": HASH,
}


def peek_bytes(stream):
    return stream.getvalue()[stream.tell() :][:8].ljust(8, b"\0")


def read_header(stream):
    if peek_bytes(stream)[1:] == MARKER:
        later_fields = {"tick": U64, "set_id": U64, "handover_height": define_option(U64)}
        header = define_struct(version=U8, marker=define_bytes(7), **HEADER_FIELDS, **later_fields)(stream)
        require(2 <= header.version <= 5)
    else:
        header = define_struct(version=lambda _: 1, **HEADER_FIELDS)(stream)
    header.hash = hash_value("header", header.encoding)
    return header


def read_voters(stream):
    version = peek_bytes(stream)[7]
    require(version in (0, 2, 3, 4, 5))
    if version == 0:
        voter = define_struct(operator_id=HASH, signing_key=HASH, vrf_key=HASH, weight=U64)
    else:
        voter = define_struct(signing_key=HASH, weight=U64)
    voters = define_struct(set_id=define_integer(7), version=U8, items=define_list(voter))(stream)
    voters.hash = hash_value("voter-set", voters.encoding)
    return voters


BLOCK = define_struct(height=U64, hash=HASH)
GROUP = define_struct(target=BLOCK, votes=define_list(define_struct(voter_index=U16, signature=SIGNATURE)))
CERTIFICATE = define_struct(
    set_id=U64, round=U64, target=BLOCK, groups=define_list(GROUP), ancestry=define_list(read_header)
)
FINALITY = define_struct(header=read_header, voters=read_voters, certificate=CERTIFICATE)
DEAL = define_struct(
    account_id=HASH,
    file_id=HASH,
    sha256=HASH,
    size=U64,
    sequence=U32,
    price=U64,
    first_chunk=U64,
    height=U64,
    recorded_at_ms=U64,
    expires_at_ms=U64,
)
SEAL = define_struct(operator_id=HASH, replica_root=HASH, sealed_chunk_count=U64, height=U64)
SAVED = define_struct(
    volume_id=U32,
    deal_root=HASH,
    deal_count=U32,
    chunk_count=U64,
    saved_chunk_count=U64,
    seals=lambda stream: [SEAL(stream) for _ in range(3)],
)
PROOFS = {
    "deal": define_struct(entry=DEAL, deal_index=U32, path=PATH),
    "saved": define_struct(saved=SAVED, outcome_height=U64, outcome_index=U32, path=PATH),
    "chain": define_struct(
        trust_steps=define_list(FINALITY),
        anchor=FINALITY,
        next_voters=define_option(read_voters),
        headers=define_list(define_struct(header=read_header, signature=SIGNATURE)),
        history_path=PATH,
        outcome_block=define_option(define_struct(header=read_header, history_path=PATH)),
    ),
}


def decode_proof(receipt, name):
    stream = io.BytesIO(base64.b64decode(receipt["proofs"][name], validate=True))
    require(U8(stream) == 1)
    proof = PROOFS[name](stream)
    require(not stream.read())
    return proof


def list_signer_keys(finality, network_id):
    header, voters, certificate = finality.header, finality.voters, finality.certificate
    target = (certificate.target.height, certificate.target.hash)
    require(target == (header.height, header.hash) and certificate.set_id == voters.set_id)
    require(header.voter_set_hash == voters.hash)
    kind, signers, needed_blocks = 3 if certificate.round == LOCK_ROUND else 2, {}, set()
    parent_hashes = {(it.height, it.hash): it.parent_hash for it in certificate.ancestry}
    for group in certificate.groups:
        value = voters.hash + encode_integer(certificate.round, 8) + bytes([kind]) + group.target.encoding
        for vote in group.votes:
            require(vote.voter_index < len(voters.items) and vote.voter_index not in signers)
            signers[vote.voter_index] = voters.items[vote.voter_index]
            check_signature(signers[vote.voter_index].signing_key, vote.signature, "vote", network_id, value)
        block = (group.target.height, group.target.hash)
        while block != target:
            require(block in parent_hashes)
            needed_blocks.add(block)
            block = (block[0] - 1, parent_hashes[block])
    require(len(needed_blocks) == len(certificate.ancestry) <= 32)
    weight, total_weight = sum(it.weight for it in signers.values()), sum(it.weight for it in voters.items)
    require(weight > 0 and (4 * weight >= 3 * total_weight if kind == 3 else 3 * weight > 2 * total_weight))
    return {it.signing_key for it in signers.values()}


def check_anchor(chain, genesis, network_id):
    weights = {bytes.fromhex(founder["keys"]["signing_key"]): 1 for founder in genesis["founders"]}
    height, set_id, next_hash = 0, 0, None
    for step in [*chain.trust_steps, chain.anchor]:
        signer_keys = list_signer_keys(step, network_id)
        if step.header.height > height or step is chain.anchor:
            has_third = 3 * sum(weights.get(key, 0) for key in signer_keys) > sum(weights.values())
            is_restart = step.voters.hash.hex() in genesis.get("restart_set_hashes", [])
            require(has_third or step.voters.hash == next_hash or (is_restart and step.voters.set_id >= set_id))
            weights = {voter.signing_key: voter.weight for voter in step.voters.items}
            height, set_id, next_hash = step.header.height, step.voters.set_id, step.header.next_voter_set_hash


def list_final_headers(chain, depth, network_id):
    anchor, headers = chain.anchor.header, [signed.header for signed in chain.headers]
    require(len(headers) == depth + 1)
    for parent, child in itertools.pairwise(headers):
        require((child.height, child.parent_hash) == (parent.height + 1, parent.hash))
    for signed in chain.headers:
        check_signature(signed.header.producer_key, signed.signature, "header", network_id, signed.header.hash)

    def check_ancestor(header, path):
        is_anchor = header.hash == anchor.hash and not path
        require(is_anchor or compute_root(header.hash, header.height, anchor.height, path) == anchor.history_root)

    final_headers = [header for header in headers if header.height <= anchor.height]
    require(final_headers)
    check_ancestor(final_headers[-1], chain.history_path)
    require(chain.next_voters is None or chain.next_voters.hash == anchor.next_voter_set_hash)
    for header in headers[len(final_headers) :]:
        voters = chain.anchor.voters if header.voter_set_hash == anchor.voter_set_hash else chain.next_voters
        require(header.version == anchor.version == 1 and voters)
        require((header.producer_id, header.producer_key) in [(it.operator_id, it.signing_key) for it in voters.items])
    if chain.outcome_block:
        check_ancestor(chain.outcome_block.header, chain.outcome_block.history_path)
        final_headers.append(chain.outcome_block.header)
    return final_headers


def format_time(time_ms):
    time = datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=time_ms)
    return time.isoformat(timespec="milliseconds") + "Z"


def verify_receipt(receipt, genesis, network_id):
    """Returns the intermediate hashes of a standalone receipt, or raises RejectionError."""
    deal_proof, saved_proof, chain = (decode_proof(receipt, name) for name in PROOFS)
    deal, saved, depth = deal_proof.entry, saved_proof.saved, genesis["parameters"]["confirmation_depth"]
    check_anchor(chain, genesis, network_id)
    final_headers = {header.height: header for header in list_final_headers(chain, depth, network_id)}
    block = chain.headers[0].header
    require(len({seal.operator_id for seal in saved.seals}) == 3)
    require(max(seal.height for seal in saved.seals) == block.height and saved_proof.outcome_height in final_headers)
    outcome_header = final_headers[saved_proof.outcome_height]
    saved_leaf, deal_leaf = hash_value("saved", saved.encoding), hash_value("deal-entry", deal.encoding)
    outcomes_root = compute_root(saved_leaf, saved_proof.outcome_index, outcome_header.outcome_count, saved_proof.path)
    require(outcomes_root == outcome_header.outcomes_root and deal.sequence < 2**32 - 2)
    require(compute_root(deal_leaf, deal_proof.deal_index, saved.deal_count, deal_proof.path) == saved.deal_root)
    end_chunk = deal.first_chunk + max(1, -(-deal.size // 1024))
    require(end_chunk <= min(saved.saved_chunk_count, *(seal.sealed_chunk_count for seal in saved.seals)))
    expected = {
        "version": 1,
        "network_id": network_id.hex(),
        "file_id": deal.file_id.hex(),
        "size": deal.size,
        "sha256": deal.sha256.hex(),
        "account_id": deal.account_id.hex(),
        "deal_id": hash_value("deal-id", deal.account_id + deal.file_id + encode_integer(deal.sequence, 4)).hex(),
        "price": deal.price,
        "recorded_at": format_time(deal.recorded_at_ms),
        "expires_at": format_time(deal.expires_at_ms),
        "block_height": block.height,
        "block_hash": block.hash.hex(),
        "confirmation_depth": depth,
        "volume_id": saved.volume_id,
        "replicas": [
            {"operator_id": it.operator_id.hex(), "replica_root": it.replica_root.hex(), "block_height": it.height}
            for it in saved.seals
        ],
        "proofs": {name: receipt["proofs"][name] for name in PROOFS},
    }
    require(receipt == expected)
    anchor = chain.anchor
    hashes = {
        "deal_leaf": deal_leaf,
        "saved_leaf": saved_leaf,
        "anchor": anchor.header.hash,
        "voter_set": anchor.voters.hash,
    }
    return {name: value.hex() for name, value in hashes.items()}
