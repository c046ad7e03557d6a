package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/kit"
)

// network gives the site's Wi-Fi and this server's address, for the poster.
func (a *api) network(w http.ResponseWriter, r *http.Request) error {
	var network kit.Network
	if err := a.do(r.Context(), func(s *server.Server) { network = a.host.Network(s) }); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, network)
}

func (a *api) setWiFi(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Name, Password string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	network := kit.Network{WiFi: in.Name, Password: in.Password}
	if err := network.CheckWiFi(); err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return a.act(w, r, func(s *server.Server) error { return s.Set(roster.SettingWiFi, serverhost.WiFiSetting(network)) })
}

// callPhones has the server call each address of its subnet, whenever phones may not know its own.
func (a *api) callPhones(w http.ResponseWriter, _ *http.Request) error {
	a.host.CallPhones()
	w.WriteHeader(http.StatusNoContent)
	return nil
}
