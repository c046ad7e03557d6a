# A phone's branches are ordered when they are read

## The problem

A phone that is restored from a backup goes on without the writes that it lost, and holders bring those later. No link orders the two, so only the phone's clock can.
Release 0.8.0 asked the clock once, as it stamped the lost write, and sealed the answer in a note. The answer depended on what had arrived by then.
It had been mended twice (N924, N1073), with two more notes, and 21 of 500 drawn histories were still out of order (N1140).

## Options

| Option | Result |
| --- | --- |
| A note with several places | A fourth stored form of the same guess. Not built. |
| Keep the note as a trigger, and order the rest when reading | It keeps the dependence on arrival, and deletes nothing. Not built. |
| **The index keeps each boot's first and last entry, and orders whole boots** | None of the 500 is out of order. The writers of all three notes are gone. |

One device runs one boot at a time. So where links show two branches, a boot that had ended goes before the next that began. That becomes an ordinary edge, to the end of the boot, so a backlog that arrives write by write does not redo the pulls.
If a later write shows that the two ran side by side, the edge is taken out again. A sealed note could not be.

## What it costs

- **An entry does not say who brought it.** The old rule left alone a write that its own phone sent. The new one moves any that waited for a server.
  So [N974](bugs/N974-clone-passes-for-restored.md)'s story, of a clone whose clock is an hour slow, fails on 21 seeds of 100, against 13.
  A boot that is dated before one that it follows is now left alone, which the old rule did not do. That story has no such earlier boot.
  A fence on the writes that a phone sends itself would restore the old rate. But a fence also cuts colleagues' true edges, and depends on arrival again.
- Each page's summary has about 100 bytes more for each boot, and each digest the same once. Decoded pages are made again after the upgrade.
- Notes that 0.8.0 sealed are still read.

## What the simulator said

Seeds 3023 and 94000058 failed. In each, one twin's boot had truly ended before the other's next began, and colleagues' edges then pulled further records along with it. Every record was in the order of its writing.
The checker allowed a record ahead of its position for a later write of its phone, on any disk, or for a chain of edges and one disk's writes. It did not allow the two together, which the old notes could also give, but seldom. It now does.

## Apps

An app has only some charts, and one chart does not show when a boot began or ended. So it asks no clock. It goes by the server's hint on the entry until it has the server's order, and now asks for that whenever an entry has a hint.

The fold had its own walk along links, for a patient with several chains. An app now hands it the order's (`order.Relink`), since the clinic may not import the core. A server needs none. Two small steps remain outside the order: `chartcache/order.go` applies the server's answer, and `record/listed.go` keeps each chain in its given order.
To remove those, a server would send places and not a list of positions. But a place's rank depends on when it was worked out, so two answers could not be compared.
