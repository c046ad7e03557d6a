package web

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
)

// APKName is the Android app's name, on disk and on the server.
const APKName = "lifeboat.apk"

// openAPK opens the Android app. It lies beside the program and not in the data folder, so that a blank replacement
// offers it too. It is read afresh each time, so that an update needs no restart.
func openAPK() (*os.File, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return os.Open(filepath.Join(filepath.Dir(program), APKName))
}

// APKHash returns the Android app's SHA-256 in hex, or an error if this server has none to offer.
func APKHash() (string, error) {
	file, err := openAPK()
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// sendAndroid sends the Android app to a browser, which saves it for the phone to install.
func (a *App) sendAndroid(w http.ResponseWriter, r *http.Request) {
	file, err := openAPK()
	if err != nil {
		http.Error(w, "This server has no Android app to offer. Put "+APKName+" beside the lifeboat program, where it can read it.", http.StatusNotFound)
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		http.Error(w, "This server cannot read its "+APKName+".", http.StatusInternalServerError)
		return
	}
	if !a.androids.takeTurn(r.Context()) {
		w.Header().Set("Refresh", "5") // no script is there to ask again
		later(w, "Other phones are getting the app. Keep this page open until the download starts, and then close it.")
		return
	}
	defer a.androids.turns.Release(1)
	w.Header().Set("Content-Type", "application/vnd.android.package-archive")
	w.Header().Set("Content-Disposition", "attachment; filename="+APKName)
	w.Header().Set("Content-Length", strconv.FormatInt(info.Size(), 10))
	w.Header().Set("Cache-Control", "no-store")
	a.androids.stream(w, r, file)
}
