package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
)

func TestAStuckServerSaysSoAndHoldsNobodyPastTheirDeadline(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, server.Config{})
	stuck, release := make(chan struct{}), make(chan struct{})
	free := sync.OnceFunc(func() { close(release) })
	defer free()
	go s.host.Peek(t.Context(), func(*server.Server) { close(stuck); <-release }) //nolint:errcheck // it stands for a read that hangs
	<-stuck
	s.eventually(func() string { return mismatch(s.do(request{path: "/healthz"}), 503, nil) })

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	var called atomic.Bool
	if err := s.host.Do(ctx, func(*server.Server) { called.Store(true) }); err == nil {
		t.Error("a call succeeded")
	}
	free()
	s.eventually(func() string { return mismatch(s.do(request{path: "/healthz"}), 200, nil) })
	if s.await("/api/v1/status", fields{"state": "whole"}); called.Load() {
		t.Error("a call was carried out after its caller had been told that it failed")
	}
}
