# A capacity outlived the only janitor that had it

**Id.** OW-3. **Found by** the check of fa0a53cc. The fix that keeps a spare janitor from lifting the capacity caused it.

**How it showed.** A rolling update dropped `--capacity`, with the new janitor started first. Creates were still `Refused` afterwards.

**Cause.** A janitor replaced the capacity of one that had gone only if it had one of its own.

**Fix.** One with none lifts it once the other has been unlisted for 20 s. At once, each restart would lift the limit.

**Test.** `TestACapacityGoesWithItsJanitorButOutlastsItsRestart`, which failed without the fix.
