# N15 and N17. `import` at a site with gaps

**Found by** an independent tester (a model).

**They showed** as two sites' patients joined on a wristband whose records were missing here (N15), and as a site's own export failing to fill its hole (N17).

Their causes, fixes, tests and costs are those of [E4](E4-import-joins-two-sites.md) and [E5](E5-import-forgets-what-was-seen.md), which were mended first.
