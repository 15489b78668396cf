# Private files

## Problem

Every stored byte was readable by anybody who had its id, and the ids are on the ledger. A court with a sealed filing had to encrypt it with another tool,
and lost ranges, `verify --file` and the free repetition of an upload. The format and the rules are in [the manual](../../docs/guide/private-files.md).

## The format

Encryption is a layer in the client. The ledger, the holders and the receipts do not know of it, so it needs no protocol version.

| decision | reason | rejected |
| --- | --- | --- |
| The salt is a keyed hash of the plaintext. | A repeated upload gives the same id without any state, and a receipt can be checked offline by encrypting again. | A random salt needs the catalog to find the earlier copy. An unkeyed hash lets anybody confirm a guess. |
| The file key derives from the salt, which is in the file. | The key file and the id suffice for recovery. | Wrapped keys in the catalog, whose loss would lose every file. |
| A key commitment | AES-GCM lets one ciphertext be valid under two keys. One receipt could then prove two documents. | |
| The metadata is a trailer. | A reader fetches the last segment anyway, to prove the size. | A header, which adds a round trip to a read of a range. |
| Padmé, and at least 1 KiB | An exact length identifies a known document. The sizes that result are also a filter: at most one size in 1,024 can be private, so other public files are read without a look at the trailer. | Powers of two, which cost up to 100%. |
| AES-256-GCM from `ring`, under STREAM from `aead-stream` | `ring` alone ran at 5.2 GB/s, and the crate `aes-gcm` inside this format at 1.5 GB/s: one run each on a loaded machine, and not the same work. | `age`, whose file key is random. |

The test vectors come from a second implementation, written in Python from the manual. It is not in the repository.

A derived key makes a changing source dangerous: two contents under one key and nonce. So the second pass over a file must notice any change since the first.
The first attempt compared the XOR of the blocks' GCM tags. Tags are linear in the content, so changes can cancel, and a test found such a case. It now compares a BLAKE3 hash of the tags.

## Key rotation

One secret for the account's whole life would keep deduplication at no cost, but a stolen key would then open every later file. New content therefore uses the new key.
An upload computes the id under each former key too, and reuses a stored one. That costs one pass for each former key, and needs the catalog.

## Failing closed

| path | decision |
| --- | --- |
| The spool, a resumed upload, the read cache | The gateway encrypts before the spool, so these and earlier releases see only ciphertext. The spool's limit counts padded sizes. |
| The look-up and the transfer that run beside the spool | They start from the file's hash, and a private upload passes on only that of its ciphertext. |
| A private multipart upload after a downgrade | Its metadata has another file name, so fe01e26 cannot complete it. This follows from that release's source; its binary was not run against one. |
| Default prefixes | They are in the configuration. In the catalog they would hold for all clients, but be unknown during an outage. |
| A token with a prefix | It needs a current *private* entry in its prefix. With any entry, it could upload another department's ciphertext under its own prefix, and read the plaintext. |
| `x-amz-acl: private` | No effect, as before. Some clients send it with every upload, and encrypting those would end their users' public links without notice. |

The first version of `put` compared only catalog paths. A review found that `put vault` followed by `put vault/order.pdf` published that file, since its catalog path is
`order.pdf`. The catalog now records the local arguments of an encrypted `put`, and prefixes are compared with local paths too.

## What stands in the way

- The key needs the hash of the whole plaintext, and the deal that of the whole ciphertext, so both passes precede the transfer. `put` of 1 GiB takes about a quarter longer.
  For the same reason, a large body is plaintext on the gateway's disk until it ends.
- Equal ids let every token that may upload test a guess. A secret for each token would prevent that, but end deduplication within the account.
- HTTP and S3 let a public upload replace a private name, as S3 does. A check would put a catalog read before every named upload.

[The last section](#further-measurements) has the timings.

## Further measurements

`scripts/measure-client.sh private 1024` makes these requests. The figures are single runs of the release build with four operators and no link delay, in a tmpfs on a loaded machine, so CPU times are the more reliable.
The small files had four cores. Each upload of 1 GiB had a new network on 16 cores. Each cell has the public figure and then the private one, in seconds.

| request | 100 files of 280 KB | 1 GiB | CPU time of the client or gateway for 1 GiB |
| --- | --- | --- | --- |
| `put` | 3.59; 3.75 | 9.6; 11.8, and under more load 12.8; 16.5 | 2.5; 5.6 |
| `restore` | 0.17; 0.18 | 1.2; 1.2, and under more load 1.7; 2.1 | 2.1; 2.2 |
| `POST` | 3.71; 3.81 | 11.0; 11.8 | 4.5; 7.2 |
| `GET` | 0.14; 0.08 | 1.2; 1.2 | 2.2; 2.4 |
| `PutObject` | 3.50; 3.70 | 12.3; 13.4 | 6.8; 9.8 |
| `GetObject` | 0.11; 0.13 | 1.3; 1.4 | 2.4; 2.7 |
