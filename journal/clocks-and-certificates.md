# Certificates under wrong clocks, and kits that have been mailed

## Certificates

Apple refuses a leaf that lasts over 825 days, even under an authority that the user installed. 0.3.0 gave every client 820 days, placed by the server's clock and never
more than 30 days before the kit. Four cases failed. Two came from that floor, which was there to stretch a 1970 server's leaf and was applied to right clocks too: a slow
phone at a new site, and a kit made on a fast clock. The other two, a replacement 15 months fast and one that is behind at an old site, no window of 820 days can cover.

| Option | Verdict |
| --- | --- |
| A leaf for all time, for everyone | We took it that no iPhone would connect, [wrongly](bugs/K51-apple-and-wrong-clocks.md). |
| Try another window after each failed handshake | Not built. A browser that has yet to install the authority fails too, and its exception is for one certificate. There was no Apple device to try it on. |
| A long leaf unless the hello looks like Apple's | A Go or curl client on a Mac uses Apple's checks without looking like Safari. |
| **A long leaf only for hellos with an extension that Chromium or Firefox alone send** | Chosen. A wrong guess gives the old leaf, never a worse one. |

Chromium accepted a leaf from 1970 to 9999 at a site whose kit is dated 2100. Firefox and Safari were not tried. The long life gives a thief nothing, as the intermediate on the same disk never expires.

For Apple's devices the floor now applies only to a clock over 400 days before the kit. Beyond that a person must set a clock, so the console compares the server's with the browser's.
It does so from the first run on, where the operator is past a warning anyway.

## Kits

The reader dropped comments and wanted the rest to be rows. Joining the lines put the whole kit in a comment, and wrapping them took the instructions out of one. Each
rule for stripping a greeting would have met another greeting. But each row already has a 20-bit check over its number and its text, so the reader now slides along the letters and
digits and takes what passes. A false row is one in a million places, at most 400 places are tried between rows, and the kit's own checksum follows.

In the first run, keeping one kit for each name mends a reload, but not a restart of the program or a corrected name. The server never saw the paper. It now asks for the site code on it, which the screen does not show.
