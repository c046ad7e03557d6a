# Seeing every server

**The problem.** The roster named only servers that had opened a term, and standbys. A spare made from a photo of the kit
could copy every record and leave, and the console then said "Spare server: None".

**Where the list is kept.** The host already remembers its peers, but that dies with the server, which the thief may take too.
So the first connection of an unknown server adds a record to the roster, before it is sent any entry. That is one record
for each server, and nothing for a reconnection or for the USB copy, which has the server's own key.

**When the notice ends.** A button "It is ours" was considered. The kit signs its holder in to the console, so the thief could
press it. The notice stays for three days instead, at the price of three days of red after adding a real spare.

**A wrong guess.** Servers that had never stamped were first listed first. Two existing tests take the first of `servers`
for the old main server, and a user's script might too, so they now come last.

**Found by the browser test.** Before its first term, a restarted server offered to revoke itself. `this` now means the server that answers.

**Limits.** Whoever has the kit can make another server after a revocation. A server that only ever speaks to phones is listed
once they bring its term, with the date that its own clock gave.
