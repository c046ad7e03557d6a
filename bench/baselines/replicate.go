package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

// couchAll has every phone replicate all that it holds.
func couchAll(ctx context.Context, s *site, o options) (result, error) {
	return raceToCouch(ctx, s, o, func(p *phone) ([]int, int) { return append(p.history(), p.outbox.events...), 1 })
}

// couchFullest has the fullest phone replicate all that it holds, and the others only their outboxes.
func couchFullest(ctx context.Context, s *site, o options) (result, error) {
	fullest := s.fullest()
	return raceToCouch(ctx, s, o, func(p *phone) ([]int, int) {
		if p != fullest {
			return p.outbox.events, 1
		}
		return append(p.history(), p.outbox.events...), o.couch.workers
	})
}

func raceToCouch(ctx context.Context, s *site, o options, share func(*phone) (events []int, workers int)) (result, error) {
	db, err := startCouch(ctx, o.couch, s.Server.Cores)
	if err != nil {
		return result{}, err
	}
	defer db.stop()
	r := &replicator{race: newRace(s, o.speedup), couchOptions: o.couch, stored: make([]atomic.Bool, len(s.events))}
	res, err := r.run(ctx, db.front(r.gzip), func(ctx context.Context, client *http.Client, p *phone) error {
		events, workers := share(p)
		r.replicate(ctx, client, events, workers)
		return nil
	})
	if err != nil {
		return res, err
	}
	if count, err := db.count(ctx); err != nil || count != res.Recovered {
		return res, fmt.Errorf("CouchDB holds %d documents, not %d: %v", count, res.Recovered, err) //nolint:errorlint // err may be nil
	}
	return res, nil
}

// A replicator is the pushing side of CouchDB's replication protocol: for each batch of its changes it asks which
// revisions the target lacks, and sends those. It writes no checkpoints.
type replicator struct {
	*race
	couchOptions
	stored []atomic.Bool
}

func (r *replicator) replicate(ctx context.Context, client *http.Client, events []int, workers int) {
	slots := make(chan struct{}, workers)
	var batches sync.WaitGroup
	defer batches.Wait()
	for batch := range slices.Chunk(events, r.batch) {
		if slots <- struct{}{}; ctx.Err() != nil {
			return
		}
		batches.Go(func() {
			if err := r.send(ctx, client, batch); err != nil {
				r.finish(err)
			}
			<-slots
		})
	}
}

func (r *replicator) send(ctx context.Context, client *http.Client, batch []int) error {
	var offers, docs [][]byte
	for _, i := range batch {
		offers = append(offers, fmt.Appendf(nil, `"%s":["%s"]`, documentID(i), r.revision(i)))
	}
	var missing map[string]json.RawMessage
	if err := r.post(ctx, client, "_revs_diff", "{%s}", offers, &missing); err != nil || len(missing) == 0 {
		return err
	}
	batch = slices.DeleteFunc(slices.Clone(batch), func(i int) bool { return missing[documentID(i)] == nil })
	for _, i := range batch {
		docs = append(docs, fmt.Appendf(nil, `{"_id":"%s","_rev":"%s",%s`, documentID(i), r.revision(i), r.events[i].text[1:]))
	}
	var refused []json.RawMessage
	if err := r.post(ctx, client, "_bulk_docs", `{"new_edits":false,"docs":[%s]}`, docs, &refused); err != nil {
		return err
	}
	if len(refused) > 0 {
		return fmt.Errorf("CouchDB refused %s", refused[0])
	}
	r.recovered(len(slices.DeleteFunc(batch, func(i int) bool { return r.stored[i].Swap(true) })))
	return nil
}

// documentID is short and ascending, which suits CouchDB's B-trees and the air far better than a UUID would.
func documentID(event int) string { return fmt.Sprintf("%05s", strconv.FormatInt(int64(event), 36)) }

// revision has the form that CouchDB and PouchDB give a first revision.
func (r *replicator) revision(event int) string {
	return fmt.Sprintf("1-%x", md5.Sum(r.events[event].text))
}

func (r *replicator) post(ctx context.Context, client *http.Client, verb, wrapper string, items [][]byte, reply any) error {
	body := bytes.NewBuffer(fmt.Appendf(nil, wrapper, bytes.Join(items, []byte(","))))
	header := http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json"}}
	if r.gzip {
		plain := body
		body = new(bytes.Buffer)
		packer := gzip.NewWriter(body)
		_, _ = plain.WriteTo(packer) // a Buffer takes all that it is given
		_ = packer.Close()
		header.Set("Content-Encoding", "gzip")
	}
	text, err := call(ctx, client, http.MethodPost, "https://"+address+"/site/"+verb, header, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, reply)
}
