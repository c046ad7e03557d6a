package api

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/service/api/reply"
)

func (a *api) metrics() reply.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector{a},
	)
	serve := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	return func(w http.ResponseWriter, r *http.Request) error {
		serve.ServeHTTP(w, r)
		return nil
	}
}

// A collector reads the server at each scrape. It describes nothing beforehand, since a spare has fewer gauges.
type collector struct{ *api }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	g := gauges(out)
	role := c.host.Role()
	g.set("spare", "1 if this server follows another.", count(role.Spare))
	g.set("spares", "Servers that stand by for this one.", len(role.Spares))
	g.set("disk_failing", "1 while the disk refuses writes.", count(role.DiskError != ""))
	if role.Site != nil {
		g.set("site_silent_seconds", "How long a mirror has not heard its site.", role.Site.SilentS)
		g.set("site_silent", "1 while that is long enough for its alarm.", count(role.Site.Alarm))
	}
	if role.USB != nil {
		g.set("usb_copy_current", "1 if the USB copy has all that the server has, and is on another disk.", count(role.USB.State == usbcopy.Current && !role.USB.SameDisk))
	}
	var st server.Status
	var exposure server.Exposure
	if c.peek(context.Background(), func(s *server.Server) {
		st = s.Status()
		exposure = s.Exposure()
	}) == nil {
		g.site(st)
		const help = "Entries that could be lost if the server died now, by what dies with it."
		g.set("at_risk_entries", help, exposure.Server, "with", "nothing")
		g.set("at_risk_entries", help, exposure.OnePhone, "with", "one_phone")
		g.set("at_risk_entries", help, exposure.TwoPhones, "with", "two_phones")
		g.set("at_risk_entries", help, exposure.Ward, "with", "ward")
		g.set("phones_needed", "Any this many of the counted phones can rebuild everything; 0 if none is promised.", exposure.PhonesNeeded)
		g.set("phones_counted", "The phones that this promise counts.", exposure.PhonesCounted)
		if room := exposure.Room; room.Capacity > 0 {
			g.set("phones_full_percent", "At about 100, writes stop becoming safe.", int(100*room.History/room.Capacity))
		}
	}
}

type gauges chan<- prometheus.Metric

// set sends one gauge, with no label or with one label's name and value.
func (g gauges) set(name, help string, value int, label ...string) {
	half := len(label) / 2
	desc := prometheus.NewDesc("lifeboat_"+name, help, label[:half], nil)
	g <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), label[half:]...)
}

func (g gauges) site(st server.Status) {
	for _, state := range worstFirst {
		g.set("state", "1 for the site's standing.", count(st.Now() == state), "state", string(state))
	}
	online := 0
	for _, p := range st.Phones {
		online += count(p.Online)
	}
	g.set("stamping", "1 while the server takes writes.", count(st.Stamping))
	g.set("events", "Events in the history.", st.Events)
	g.set("missing_entries", "Entries that are known to exist and are not held.", st.Missing)
	g.set("unsafe_entries", "Entries that are waiting for their copies on phones.", st.Unsafe)
	g.set("thin_entries", "Entries that are on fewer than three phones, apart from new writes.", st.Thin.Entries)
	g.set("review_events", "Events of revoked phones and servers that are held for review.", st.ForReview)
	g.set("damage_reports", "Damage found on the disk since the server started.", len(st.Damage))
	g.set("phones", "Phones on the roster.", len(st.Phones))
	g.set("phones_online", "Phones that are connected.", online)
	g.set("phones_unheard", "Phones that have not reported to this server.", len(st.Unheard))
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// healthy fails only for a fault of this machine. A spare, or a server that is waiting for phones, is healthy.
func (a *api) healthy(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Access-Control-Allow-Origin", "*") // for the alarm of an app that was installed from another address
	if a.host.Fault() != nil {
		return reply.Errorf(http.StatusServiceUnavailable, "the server cannot write to its disk, or is stuck")
	}
	return reply.JSON(w, http.StatusOK, map[string]bool{"healthy": true})
}

// ready succeeds while the server takes writes, which it does during a rebuild too.
func (a *api) ready(w http.ResponseWriter, r *http.Request) error {
	stamping := false
	if err := a.do(r.Context(), func(s *server.Server) { stamping = s.Term() != 0 }); err != nil || !stamping || a.host.Shunned(r.Context()) {
		return reply.Errorf(http.StatusServiceUnavailable, "this server is not taking writes") // no more, since anyone may ask
	}
	return reply.JSON(w, http.StatusOK, map[string]bool{"ready": true})
}
