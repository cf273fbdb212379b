# A shared mapping missed writes through another name

**Ids.** DSK-10. Its empty file is in [bug-mapping-after-chmod.md](mapping-after-chmod.md). **Found by** the review of 20b9ba7.

**How it showed.** A file was open for reading by one name and for writing by another. After a resume, a mapping through the first showed the old
bytes.

**Cause.** A restore copies a written file up before it opens its readers, and the capture matched those by path.

**Fix.** It matches files with several names by inode.

**Test.** `test_a_mapping_shows_a_write_through_another_name` in [test_files.py](../../sdk/python/tests/bugs/test_files.py), which failed before.

**Cost.** A capture looks each open file up once more if a file with several names is open for writing.

**Attempts to break it.** An independent review ran 144 combinations of a change (mode, owner, times, attribute, rename, link, rename
of the directory) before or after the mapping, a kind of write, and one name or two, in a fork and with a park or a pause between. All showed the new
bytes.
