//go:build linux

// Package android_test checks a built APK. android/test builds one, and runs these tests on it.
package android_test

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// patience is how long anything may take. It is long, so that a busy machine fails nothing.
const patience = 5 * time.Minute

func builtAPK(t *testing.T) string {
	t.Helper()
	path := os.Getenv("LIFEBOAT_APK")
	if path == "" {
		t.Skip("android/test runs this, on an APK that it builds")
	}
	return path
}

// run runs a program to its end, and returns its output.
func run(t *testing.T, words ...string) string {
	t.Helper()
	var log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Stderr = &log
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", words, err, out, &log)
	}
	return strings.TrimSpace(string(out))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// matches returns the first group of every match, in order of name.
func matches(text, pattern string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return found
}

func TestTheFileIsSignedAlignedAndForArm64(t *testing.T) {
	apk := builtAPK(t)
	run(t, "apksigner", "verify", "-Werr", apk)
	run(t, "zipalign", "-c", "4", apk)
	run(t, "dexdump", "-c", apk)
	badging := run(t, "aapt", "dump", "badging", apk)
	for _, want := range []string{"name='org.lifeboat.app'", "sdkVersion:'26'", "native-code: 'arm64-v8a'", "'ar' 'es' 'fr' 'uk'"} {
		if !strings.Contains(badging, want) {
			t.Errorf("no %s in:\n%s", want, badging)
		}
	}
}

func TestTheManifestKeepsOtherAppsAndBackupsOut(t *testing.T) {
	manifest := run(t, "aapt", "dump", "xmltree", builtAPK(t), "AndroidManifest.xml")
	if !strings.Contains(manifest, "allowBackup(0x01010280)=(type 0x12)0x0") || strings.Contains(manifest, "debuggable") {
		t.Errorf("the app's data can be copied off the phone:\n%s", manifest)
	}
	var exported []string
	for element := range strings.SplitSeq(manifest, "E: ") {
		if !strings.Contains(element, "exported(0x01010010)=(type 0x12)0x0") {
			exported = append(exported, matches(element, `(?s)^(?:activity|service|receiver|provider).*?:name\S+?"(\S+)"`)...)
		}
	}
	if !slices.Equal(exported, []string{".MainActivity"}) {
		t.Errorf("other apps can reach %v", exported)
	}
}

func TestTheDexHasWhatTheManifestAndThePageName(t *testing.T) {
	apk := builtAPK(t)
	dex := run(t, "dexdump", "-a", apk)
	classes := matches(dex, `Class descriptor +: 'L(\S+);'`)
	for _, component := range matches(run(t, "aapt", "dump", "xmltree", apk, "AndroidManifest.xml"), `Raw: "\.(\w+)"`) {
		if !slices.Contains(classes, "org/lifeboat/app/"+component) {
			t.Errorf("the manifest names %s, which is not among %v", component, classes)
		}
	}
	page, err := os.ReadFile("../web/app/shell.js")
	must(t, err)
	called := matches(string(page), `shell\.(\w+)\(`)
	offered := matches(dex, `'(\w+)'\s+VISIBILITY_RUNTIME Landroid/webkit/JavascriptInterface;`)
	if len(called) == 0 || !slices.Equal(called, offered) {
		t.Errorf("the page calls %v, and the shell offers %v", called, offered)
	}
}
