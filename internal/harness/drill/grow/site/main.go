// Command site makes a server's folder, and its kit, with a long history that ends about now.
package main

import (
	"context"
	"flag"
	"log"
	"path/filepath"
	"runtime/debug"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/grow"
	"lifeboat/internal/harness/drill/workload"
)

func main() {
	const eventsADay = 400_000
	p := workload.Params{Phones: 180, Wards: 6}
	flag.Uint64Var(&p.Seed, "seed", 1, "seed")
	flag.IntVar(&p.Events, "events", 1_000_000, "events in the history, at 400,000 a day")
	dir := flag.String("dir", "site", "where the server's folder and the kit go")
	url := flag.String("url", "https://127.0.0.1:7443", "where the server will listen")
	flag.Parse()
	debug.SetGCPercent(400)

	p.HistoryHours = float64(p.Events) / eventsADay * 24
	mission := grow.Mission{
		Source: workload.Generate(p), Epoch: drilltime.Epoch(time.Now().UnixMilli()), Posts: p.Phones, Wards: p.Wards, PageSize: server.DefaultPageSize,
	}
	founded := -p.HistoryHours*3600 - 2*workload.LeadInS
	k, err := grow.NewSite(context.Background(), filepath.Join(*dir, "server"), *url, founded, mission)
	if err == nil {
		err = k.Save(filepath.Join(*dir, "kit"))
	}
	if err != nil {
		log.Fatal(err)
	}
}
