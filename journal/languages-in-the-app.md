# Languages in the app

**The problem.** The screens had about 530 English texts in their code, many of them glued from fragments (`count(n, "record") + " missing"`). Gluing cannot give Arabic's six plural forms or Ukrainian's three.

## The format

| Option | Outcome |
| --- | --- |
| ICU MessageFormat in flat JSON | Chosen. FormatJS reads it in the pages (11 KB gzipped), and `messageformat-go` on the server. Translators' tools know it. |
| i18next's or go-i18n's files | Not tried: each is read by one side only. |
| MessageFormat 2 | Not tried: a plural takes several lines, which is hard to edit inside JSON. |

The Go library accepts `{a b}` and a plural with no `other`, and shares one lexer between goroutines. So `web/languages` checks for `other` and for paired braces itself, and parses under a lock.
A message that still fails in the browser falls back to the built-in one, and then to English: a faulty translation must not hide a warning.

## Right to left

`dir="rtl"` alone draws `O-` as `-O`, and `10-20` after an Arabic word as `20-10`. `t()` wraps each value in Unicode's isolating marks, so that it can still return a string.
The DOM builder turns the marks into `bdi` elements, which keeps them out of searches and the clipboard. It sets each one's direction itself: `dir="auto"` skips nested isolates, and so would take an English sentence with one Arabic name for Arabic.
Digits stay 0 to 9 in Arabic, since `٠` looks like a decimal point and `٥` like a zero to a colleague who reads the same chart.

## Where a site's own messages live

| Option | Outcome |
| --- | --- |
| A folder on the server, served with the app | Lost with the server, and each correction would be a new release for every phone to fetch. |
| One setting for each language | Ukrainian is 78 KB, or 19 KB compressed, against 16 KiB for a setting. The roster keeps every value, so ten corrections would cost 250 KB on every phone. |
| Numbered patches in settings | Chosen. Two changed messages take under 100 bytes, and the roster and the protocol are unchanged. |

Two servers that lead at once can give two patches one number. One then prevails, and loading the other file again restores it.
