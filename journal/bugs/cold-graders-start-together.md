# On a cold host, graders ignore each other's reservations

**Id.** VHO-4. **Found** by the check of the host's fixes, of 36cb4229. It is open. Class D.

**How it showed.** On a new host of two cores, two suites of 6 s in two workers started at once, and each lost 7 to 8 s against a bound of 1.4. A retry finds the cache warm, and the graders then go in turn.

**Cause.** A grader [keeps its cores](graders-interrupt-each-other.md) through a wait only for as long as it has computed. One that reads from the store before it has computed gives them up at once.

**A cure to try.** Let a wait for the store keep a reservation for some seconds. Graders that only sleep must still all run at once. No attempt has been made.

**Test.** `TestAGraderThatWaitsForTheStoreKeepsItsCores` is marked as expected to fail.
