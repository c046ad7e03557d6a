// Command baselines refills a blank server in the obvious other ways, on a drill's own events and radio channel.
// It prints one line of JSON for each. See bench/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"lifeboat/internal/harness/drill/scenario"
)

type options struct {
	scale, speedup float64
	couch          couchOptions
}

// A baseline makes the phones' part ready, untimed, and then runs its race.
type baseline func(context.Context, *site, options) (result, error)

var baselines = map[string]baseline{
	"push-all":      pushAll,
	"one-copy":      oneCopy,
	"couch-all":     couchAll,
	"couch-fullest": couchFullest,
}

func main() {
	var o options
	flag.Float64Var(&o.scale, "scale", 1, "multiply the events, the write rate and the phones' budgets by this")
	flag.Float64Var(&o.speedup, "speedup", 1, "run the radio this many times as fast, and scale the times back; only fair while the radio is the limit")
	flag.StringVar(&o.couch.root, "couchdb", "", "CouchDB's release folder, which has bin/couchdb and etc/default.ini")
	flag.IntVar(&o.couch.shards, "shards", 4, "CouchDB's q")
	flag.IntVar(&o.couch.batch, "batch", 2000, "documents in a replication batch")
	flag.IntVar(&o.couch.workers, "workers", 4, "batches in flight from the fullest phone")
	flag.BoolVar(&o.couch.gzip, "gzip", true, "compress CouchDB's requests and replies")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, flag.Args(), o)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, args []string, o options) error {
	if len(args) < 2 || o.scale <= 0 || o.speedup <= 0 || min(o.couch.shards, o.couch.batch, o.couch.workers) < 1 {
		return errors.New("usage: baselines [flags, all above 0] SCENARIO.json {push-all|one-copy|couch-all|couch-fullest|scenario}")
	}
	s, err := scenario.Load(args[0])
	if err != nil {
		return err
	}
	shrink(s, o.scale)
	out := json.NewEncoder(os.Stdout)
	if args[1] == "scenario" { // so that the drill can run at the same size
		return out.Encode(s)
	}
	site, err := newSite(s)
	if err != nil {
		return err
	}
	for _, name := range args[1:] {
		if baselines[name] == nil {
			return fmt.Errorf("there is no baseline called %q", name)
		}
		r, err := baselines[name](ctx, site, o)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		r.Baseline = name
		if err := out.Encode(r); err != nil {
			return err
		}
	}
	return nil
}

func shrink(s *scenario.Scenario, scale float64) {
	s.Events = int(float64(s.Events) * scale)
	s.WritesPerS *= scale
	s.Retention = append(s.Retention, s.RetentionOf(-1)) // the default, for phones that no rule names
	for i := range s.Retention {
		s.Retention[i].MaxMB *= scale
	}
}
