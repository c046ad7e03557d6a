# An imported record keeps its own identity and order

## The problem

Five open bugs had one cause: [N503](bugs/N503-new-site-after-a-lost-kit.md), [N481](bugs/N481-former-sites-file-as-new.md), [N365](bugs/N364-second-loss-reopens-a-triage.md#n365),
[N362](bugs/N361-import-undoes-the-order-of-a-late-stamp.md#n362) and [N329](bugs/N329-woven-charts-out-of-order.md). An import or a review gave a record a new position, and then rewrote the `Seen` of every
record that had named the old one. A sealed record cannot be rewritten, sixteen spans could not always say the result, and the old order had to be guessed from clocks. Authors now sign their events, which rules rewriting out.

## The design

The record that moves carries what is needed, in [notes](../internal/model/event/doc.go), and the others stay as they were written.

- **Its former positions.** `Saw` accepts any of them.
- **Its place,** if that is not its position. `core/order` applies it, so the history, exports and every chart agree. A late record goes just after all that its site had stamped before it.
  Records in one gap are ranked by their former positions, so the files may come in any order.
- **Its link.** Exports now have `after`, and an import keeps it.
- **Where its phone's next event was,** if it is stamped late. A server ignores that note, since it can work the place out and a revocation can change it. An app, which has only some charts, uses it.

The roster records the former site's extent: one span for each term. Its gaps are the positions that no note accounts for, so they close by themselves, and an import that is cut short shows too.

| Considered | Why not |
| --- | --- |
| Seal the former site's terms here, at their own positions | Nothing would need translating. But an export has no chain counts, a page with gaps has no index for them, and a lost page that came back would differ from its copy. |
| Leave a position open for each gap | Positions are dense in a term, so each gap costs a term. One phone's rescue can have tens of thousands. |
| Make a former site's gaps the state `gaps` | The operator has already accepted them with `--partial`, and no phone of this site can fill them. It would also refuse the late phone's import. |
| A place for each entry, in the table of moves | A site that is imported again whole would hold its history in memory at each export. Consecutive places are one `Placement`, and are read a few pages at a time. |
| A number for each boot, on every event | It would put a field on nearly every event, and still could not order a record against one on another chart. |

## What stays

- `Seen` is still restated, with the author's own kept in a note, where the named record is sealed without a note. That is one that 0.6.0 imported, or one that its phone sent again before the review.
  It is also narrowed for an API write with two stamps, and supplied for an export of 0.3.0.
- `order/lostlinks.go` believes an old file's order where the phone's clock agrees. Exports of 0.6.0 have no links, and stored charts would otherwise change.
- `rescue/former.go` tells which site a wristband came from. It is not about order, and sites that 0.5.0 moved need it.

## Measured

Real processes on three cores of a loaded machine, with 200,000 records and three phones, run in turn.

| | 0.6.0 | Now |
| --- | --- | --- |
| A whole import, s | 10.2, 10.3, 10.9 | 10.7, 11.0, 9.7 |
| The server's peak, MiB | 124, 148, 145 | 120, 146, 131 |

With 39,216 scattered records left out, the second import took 21 s, and the export was then in the old site's order. None of 100 charts that were read had an alert.
A site that 0.6.0 had moved gave the same export after the upgrade, and took 3,000 later records with no alert either.

## Limits

- A record that was written in a moved site names imported ones by their positions there. If that page is lost, and only the former site's file restores it, nothing has those positions. Such a record is in needless dispute unless it has an edge.
- N362 and N329 remain for what 0.6.0 stored or exported, since the link or the note was never written.

## Checks that changed

| Check | Change |
| --- | --- |
| Three tests of accepted records required `seen` to be rewritten | They require it to be as written, and the chart to be settled or the former position to be noted. |
| Unit tests of the deleted restating and reordering | Their stories run on real servers, in `api/import_order_test.go`. Two tested only how spans were rationed, and are gone. |
| The fold's tests of 0.6.0's imports gave it entries by position | They arrange them first, as the ledger and the app do. |
| N362's and N329's tests built entries as 0.6.0 stored them | They use today's import and today's stamp. |
| The simulator took what an acceptance had added out of `Seen` | It takes the notes off, and still checks every addition. |
