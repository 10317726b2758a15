# Unfenced authorities waited for a checkpoint that their logs held

**Found by.** The simulator, after a change to intake shifted its timing.

**Symptom.** Only a stopped authority and a mirror had stored checkpoint 19. The three unfenced authorities learned of its certificate, and stayed at 18.

**Cause.** They held its cut, but built only cuts with a finalization, which was lost with their signing states.

**Fix.** After `unfence`, the newest certificate also makes its cut final.

**Test.** Seed 7 of `unfencing_twice_resumes_the_ledger_when_f_authorities_never_return`.

**Cost.** None.
