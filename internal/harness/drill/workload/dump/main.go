// Command dump prints the built-in generator's event lines, for tuning coders and for outside tools.
package main

import (
	"flag"
	"log"
	"os"

	"lifeboat/internal/harness/drill/workload"
)

func main() {
	var p workload.Params
	flag.Uint64Var(&p.Seed, "seed", 1, "seed")
	flag.IntVar(&p.Events, "events", 1_200_000, "events in the history")
	flag.Float64Var(&p.HistoryHours, "hours", 72, "length of the history")
	flag.IntVar(&p.Phones, "phones", 180, "phones")
	flag.IntVar(&p.Wards, "wards", 6, "wards")
	flag.Parse()
	if p.Phones < 1 || p.Wards < 1 {
		log.Fatal("a site needs at least one phone and one ward")
	}
	if err := workload.Dump(os.Stdout, workload.Generate(p)); err != nil {
		log.Fatal(err)
	}
}
