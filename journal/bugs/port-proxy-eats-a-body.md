# E2B's port proxy cut a piece out of a request's body

**Id.** CX-10. **Found** by the independent check of afa1f0ce.

**How it showed.** A program that sent its headers early got 737,855 of 1,000,000 bytes, with a proper end.

**Cause.** At the first flush, Go's HTTP/1 server reads and discards up to 256 KiB of the body.

**Fix.** The proxy enables full duplex.

**Test.** `test_a_program_that_answers_early_gets_the_whole_request`, in `test_e2b.py`.
