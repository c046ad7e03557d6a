# N480. The file that a site was moved by, imported again over a lost page, made old records current

**Found by** an independent tester (a model). **Fixed** by a refusal. With `--as-new` it remains: see [N481](N481-former-sites-file-as-new.md).

**It showed** as a green patient who read red, with false alerts, after an import that reported plain success.

**Cause.** The check of [N183](N183-own-export-undoes-later-care.md) looked for the file's positions among the absent ones. This file has the former site's.

**Fix.** While any position has no index here, `import` refuses a file of a site that it has imported from before. It knows one by a
phone that the roster has as imported, or by a chart's first record being here.

**Test.** `TestTheFileThatASiteWasMovedByIsNotImportedOverAbsentPagesUnasked`.

**Cost.** At such a site, a late phone of the former site, or the rest of an interrupted import, needs `--as-new` or the end of the rebuild.

**Not covered.** A file with no patient's record. Or one whose phones are not on the roster (0.5.0 imported it, or only the API wrote it), if every chart's first record is absent.
