//go:build js

package browser

import "syscall/js"

// The third copy of a store's key is for when a disk cleaner deletes the files in which the browser keeps large rows.
// It is in two halves. A small row has what unwraps the key, and is of no use alone, so it may linger once it is replaced.
// The wrapped key is a file of the origin's private file system, which is removed when the key is replaced.
// That file cannot be part of a transaction, so it is never the only copy.
const keyFileRow = "key-c"

// keyFolder is the origin's private file system. It is undefined in a browser that has none to write to.
func keyFolder() js.Value {
	handle := js.Global().Get("FileSystemFileHandle")
	if !handle.Truthy() || !handle.Get("prototype").Get("createWritable").Truthy() {
		return js.Undefined()
	}
	folder, err := promised(js.Global().Get("navigator").Get("storage"), "getDirectory")
	if err != nil {
		return js.Undefined()
	}
	return folder
}

// keyFileName is known to web/app/erase.js too.
func (d *database) keyFileName() string { return d.name + ".key" }

// halfForRow is the part of a wrapped key that goes in keyFileRow.
func halfForRow(key js.Value) map[string]any {
	return map[string]any{"fileWrapper": key.Get("wrapper"), "algorithm": key.Get("algorithm")}
}

// writeKeyFile follows the commit of a wrapped key. It removes the earlier file first, since that needs no room.
// A failure leaves the third copy unsound, which MendKey finds.
func (d *database) writeKeyFile(key js.Value) {
	folder := keyFolder()
	if folder.IsUndefined() {
		return
	}
	_, _ = promised(folder, "removeEntry", d.keyFileName()) // there may be none
	file, err := promised(folder, "getFileHandle", d.keyFileName(), map[string]any{"create": true})
	if err != nil {
		return
	}
	if writer, err := promised(file, "createWritable"); err == nil {
		_, _ = promised(writer, "write", key.Get("wrapped"))
		_, _ = promised(writer, "close")
	}
}

// readKeyFile joins the two halves as one of keyRows has them. It gives undefined if either is missing.
func (d *database) readKeyFile(folder js.Value) (js.Value, error) {
	row, err := d.readRow(owners, keyFileRow)
	if err != nil || row.Type() != js.TypeObject {
		return js.Undefined(), err
	}
	file, err := promised(folder, "getFileHandle", d.keyFileName())
	if err == nil {
		file, err = promised(file, "getFile")
	}
	var wrapped js.Value
	if err == nil {
		wrapped, err = promised(file, "arrayBuffer")
	}
	if isNamed(err, "NotFoundError") {
		return js.Undefined(), nil
	} else if err != nil {
		return js.Undefined(), err
	}
	return js.ValueOf(map[string]any{"wrapper": row.Get("fileWrapper"), "algorithm": row.Get("algorithm"), "wrapped": wrapped}), nil
}
