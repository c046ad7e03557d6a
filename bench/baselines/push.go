package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"os/exec"
	"time"
)

// pushAll has every phone send every page that it holds, already compressed.
func pushAll(ctx context.Context, s *site, o options) (result, error) {
	return raceToPile(ctx, s, o, func(ctx context.Context, client *http.Client, p *phone) error {
		return push(ctx, client, append([]*page{p.outbox}, p.pages...))
	})
}

// oneCopy has the fullest phone send its history as one xz -6 stream, and every phone its outbox.
// Making that stream is timed apart, as if the phone always had it ready.
func oneCopy(ctx context.Context, s *site, o options) (result, error) {
	fullest := s.fullest()
	start := time.Now()
	xz := exec.CommandContext(ctx, "xz", "-6", "--threads=1")
	xz.Stdin = bytes.NewReader(s.text(fullest.history()))
	packed, err := xz.Output()
	if err != nil {
		return result{}, err
	}
	took := time.Since(start).Round(time.Millisecond)
	r, err := raceToPile(ctx, s, o, func(ctx context.Context, client *http.Client, p *phone) error {
		if err := push(ctx, client, []*page{p.outbox}); err != nil || p != fullest {
			return err
		}
		_, err := call(ctx, client, http.MethodPost, "https://"+address+"/xz", nil, bytes.NewReader(packed))
		return err
	})
	r.PackS = took.Seconds()
	return r, err
}

// push streams pages in one request, each after its length.
func push(ctx context.Context, client *http.Client, pages []*page) error {
	var parts []io.Reader
	for _, p := range pages {
		if len(p.events) > 0 {
			length := binary.BigEndian.AppendUint32(nil, uint32(len(p.packed)))
			parts = append(parts, bytes.NewReader(length), bytes.NewReader(p.packed))
		}
	}
	if len(parts) == 0 {
		return nil
	}
	_, err := call(ctx, client, http.MethodPost, "https://"+address+"/pages", nil, io.MultiReader(parts...))
	return err
}
