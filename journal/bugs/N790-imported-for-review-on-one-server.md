# N790: what is imported for review is on no phone (open)

**Found by** a review.

**How it shows.** A file has lines for review. The server that imported them dies before they are decided. Its replacement lists them under `except`, and lacks their bodies unless a stick or a spare has them.

**Cause.** Review outlives a server because the phone that brought a record keeps it. A file has no phone. Phones keep only sealed runs and writes that an enrolled author signed, and these are neither.

**Designs that were worked through, and not built.** To stamp them with a flag would put a thief's records into charts. To seal them in a run outside the history needs a new kind of void position, and duty for it.

**Done.** The command and the guide say to keep the file until each is decided. Importing it again brings them back.

**Test.** `TestWhatIsImportedForReviewOutlivesTheServer`, expected to fail.
