# S3 in the gateway

## Problem

No existing tool could store a file. S3 clients expect a mutable store that answers within their read timeout, while the
archive is immutable, costs money for each file and answers after a receipt.

## When the name is written

A named `POST` keeps its name in the spool. For S3 that would let a request that timed out replace a later write. So the
handler writes the name after the receipt, and only if its client still waits. The upload goes on without it, and a retry
joins it.

Waiting for the catalog's commit as well would make other gateways consistent at once, but nearly triples the latency
and lets every write compete for one pointer. Instead, two cases needed care:

- Deleting a key that this gateway does not know is still recorded, since another may not have published it yet.
- Writing the content that a key already has is not recorded, so that it is free. If another gateway's earlier change
  arrives within 30 time units, the write is recorded after all. That watch does not survive a restart.

## What `s3s` 0.14.1 leaves to its user

Found by reading its source. The gateway handles each.

| behaviour | consequence |
| --- | --- |
| `Content-MD5` and `x-amz-checksum-*` are parsed, not checked | A receipt for damaged bytes |
| An `aws-chunked` body may end at any chunk boundary, whatever its stated length | A receipt for a prefix |
| A whole chunk is buffered, of up to 4 GiB | Now counted against the account's receive buffers |
| A form upload of up to 5 GB is buffered before the access check | Forms are refused before `s3s` sees them |
| Unsigned `x-amz-` headers are accepted | A presigned `PUT` could copy any key |
| A version 2 signature in a header never expires | Refused. Presigned URLs of version 2 stay, since they are boto3's default. |
| Headers for encryption, locks and ACLs are only passed on | A public file that its owner believes encrypted. The gateway has a list of known headers. |

## Carry out a request, or refuse it

One list of known headers for all operations was not enough. `s3s` routes by the query keys that it knows, so boto3's
`put_object_annotation` replaced the object, and `x-amz-if-match-size` was "known" on a PUT that ignored it. Now a table gives
each operation its query keys and headers, and is checked after `s3s` has selected the operation. A list for each HTTP
method would still have let `PUT ?partNumber=1` without `uploadId` replace the object. Reading the XML parser showed that it
skips CDATA, so `<Key>a<![CDATA[b]]></Key>` deleted `a`; that is refused too.

A request does not say whether `deeds.gateway.example` is the gateway or a bucket on it. Refusing every unconfigured host
name would be exact, but stops each gateway that follows the earlier manual. So `s3_domains` decides, and without it only
a host that starts with an existing bucket is refused.

## Long completions

A completion first ran inside its request, without white space, so that a 200 always meant a receipt. Each retry then hashed
and copied all parts again, and an abort could succeed while the completion went on. Interim 1xx responses would keep
both properties, but hyper's server cannot send them. Now a completion is a task that retries join and that excludes an
abort. White space starts after 20 s, twice the usual time to a receipt, and only once the parts are verified and the file id
is known. The object keeps its upload id: the ETag alone made the completion of an aborted upload look like a retry.

## Wrong guesses

- The server's metered body does not report its end in advance, so every `GET` first failed for lack of `Content-Length`.
- botocore misread the response after a refused `Expect: 100-continue`, until the gateway closed that connection.
  The cause is any final status without `100 Continue`, so it also happened after an empty PUT.
- The list of known headers first lacked the one with which Ceph's tests empty their buckets, and nearly all failed in setup.

## Ceph's s3-tests

Of `test_s3.py`, 237 tests were selected by name: all but those for ACLs, policies, versioning and other absent features,
and three that store 1,000 objects one after another. 201 passed, 1 skipped itself and 35 failed:

| failures | cause |
| --- | --- |
| 15 | They set or read an ACL on the way |
| 8 | `GetObjectAttributes`, or a read by part number |
| 3 | The gateway accepts more: parts under 5 MiB, and `.-` or `-.` in a bucket name |
| 3 | It accepts less: a part number listed twice, a body without any length, `aws-chunked` on a plain body |
| 3 | Another error status than Ceph's |
| 3 | No request id in errors; metadata in Latin-1; a test that needs an account without other tests' buckets |

## Further measurements

`scripts/measure-client.sh` with `rclone 10000` and `s3-listing 1000000`, on five operators of version 2 without standbys or link delay.

| 10,000 files | `put`, on version 3 | rclone, 4,000 transfers | ratio; the target is 1.5 |
| --- | --- | --- | --- |
| 2 KiB, three runs | 8.3, 8.6, 9.3 s | 10.3, 10.7, 11.1 s | 1.20 to 1.25 |
| 280 KB, one run | 39.2 s | 41.6 s | 1.06 |

A page of 1,000 among a million keys takes 4.3 ms at the median and 14 ms at most, once the gateway has cached that part of
the catalog. The target is 50 ms.
