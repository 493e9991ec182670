// Package web embeds the built browser handset and dispatcher console. Run "npm run build" in this
// directory after changing src/.
package web

import "embed"

// Bundle holds dist/index.html and the files under dist/assets/.
//
//go:embed dist
var Bundle embed.FS
