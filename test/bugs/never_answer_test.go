package bugs

import (
	"io"
	"net/http"
)

// neverAnswer is an endpoint's fault. A server notices that its caller has gone only once it has read the body.
func neverAnswer(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}
