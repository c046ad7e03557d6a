# N1221: a site's only hub called a copied write local

**Found by** the simulator, at seed 92000379. Release 0.8.0 has it. Nothing is lost.

**How it showed.** A phone lost its proofs in a power cut, and the two holders of one write were full. That write stayed local for the whole outage.

**Cause.** An author that gets no further asks every phone what it has ([N970](N970-copies-whose-proofs-were-lost.md)). It counted that time only while it had a hub, and a phone that is the only hub does not count itself.

**Fix.** The search has its own time, which runs while the phone has any link. The story failed on 12 seeds of 40 before, and on none after.

**Wrong guess.** It fails in N971's words, and was first taken for that.

**Test.** The story `copies-are-recalled-by-the-only-hub`.
