# A8: the console called a mirror a spare, and asked to revoke the site's own servers

**Found by** a model that used the product as a medical team would. **Fixed.**

**Causes.** Spares and mirrors copy alike, and the readiness card counted any connected copier as a spare. And every server but the site's first was announced as new for three days, with no way to answer.

**Fix.** A copier is a spare only if it has itself said that it would take over. A mirror has a row of its own.
A server announces only those that appear after it first leads. An operator ends the notice by naming the server, which is an act on the roster like any setting.

**We had refused that,** since a thief with the kit could end the notice too. But he must sign in to do it, which the access log shows, and he could then export every record with no server of his own.

**Cost.** A thief's server that joined just before the site's server was lost is not announced by the replacement. It is still listed, with no name.

**Test.** "A mirror is no spare, and the site's own servers are not announced", in `web/test/servers.test.js`.
