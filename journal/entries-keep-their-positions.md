# A sealed entry keeps its position

## The problem

An acceptance and an import both stamped an entry again, and then repaired the order with notes. Three open bugs came from that.

| Bug | The note that failed |
| --- | --- |
| N852 | It had no room for over 140 resent boots. |
| N1011 | A second try at an import could not know where the first had ended. |
| N1061 | A site had none of its former site's terms, so its export could not pass on a revocation that is judged by them. |

## What was built

One record of the roster, **admitted**, lets positions into the history that would otherwise be void. A sound server then seals the entries there. An acceptance and an import both use it, and differ only in where the entries come from.

### Acceptance

The queue keeps each excluded entry whole. Resent writes before an accepted one go back too, as ordinary first stamps.

| Option | Outcome |
| --- | --- |
| Admit a resent write's void stamp at once, with no operator | Not built at first. A thief could move a true record earlier by stamping it. It waits for an acceptance that follows it, unless [its stamp is plausible](bugs/N2353-a-copy-of-a-void-entry.md). |
| Renumber the chains around a rejected entry | Not built. The rejected one can be accepted later. |

**A wrong guess.** The server's tests all passed, and an app with no server would still have said "only part of this chart" for good: a rejected record leaves a hole in its chain's counts. The app now excuses a hole that the server's list has too, if the server has every position of that term. A chart that is not in use is on no list, and still says so with no server.

### Import

| Option, to put the new site's terms last | Outcome |
| --- | --- |
| `init --continue FILE` copies the former site's date into the kit | Not built. Whoever follows the old manual makes the site first, and no old export has that date. Two unrelated sites could no longer be merged. |
| The import puts an offset on the roster | Not built. A replacement that meets only phones which missed the import would open a term in the past. |
| **Every site numbers its terms from the start of 2025** | Built. It needs no option and no record, and any two sites' terms are in order of time. The numbers last until 2042, so a kit from 2035 on has its own date again. |

The first term goes by the kit's date. By the server's clock, one that was a year fast at the first start would have left later servers to guess for a year.

| Option, for what a file lacks | Outcome |
| --- | --- |
| Admit the whole extent, so that a gap is an ordinary gap | Not built. The site would say `gaps` and refuse its board, and after a write-off would still mark patients who came later. |
| **Admit only what a file brings** | Built. The rest is void, and is counted as before. It takes one record of the roster for each 2,048 lines. |

No export has the counts of chains, and apps tell entries apart by them. Each imported entry's count leaves room for every unknown position before it. So it is the true count where the file is complete, and a later file always fits.
A test with three overlapping files found that the first version carried one term's entries into the next.

200,000 events, six command-line phones, one run of each, side by side on a busy machine:

| | 0.8.0 | In place |
| --- | --- | --- |
| Until all are safe | 11.0 s | 13.3 s |
| The server's peak memory | 125 MiB | 158 MiB |
| Its store | 9 MB | 6 MB |
| Positions as in the file, after a rebuild | No | Yes |

While it decodes each batch, the site says `rebuilding`.

## What did not go

The plan was to delete about 1,100 lines of the importer. They stay, for three reasons.

- A site that 0.8.0 moved has its former site's events at new positions, in terms that are numbered by its own age. A late file at the old positions would be listed after records that replace it. So that site still fits such a file in with notes.
- A site's own export is not its sealed bytes, so it cannot refill a lost page without failing the checkpoint.
- Files are not signed, so they must still be judged by each other's revocations.
