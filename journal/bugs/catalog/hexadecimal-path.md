# A path of 64 hexadecimal digits could not be read

Found by a model tester of the command-line client.

- **Symptom.** `get` and `renew --stop` took it for a file id.
- **Cause.** The id was the only reading.
- **Fix.** It is a path if no file has that id, or after `./`.
- **Test.** `path_of_64_hexadecimal_digits_can_be_read_and_stopped`.
- **Cost.** One more look-up for a command that gets a file id and has a key.
