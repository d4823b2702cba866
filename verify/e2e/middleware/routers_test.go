package middleware_test

import (
	"context"
	"net/http"
)

// These stand in for Gin and Echo, which kwhttp knows by the names of their files.

//line /github.com/gin-gonic/gin@v1.13.0/gin.go:1
func ginRouter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(w, r) })
}

//line /github.com/gin-gonic/gin@v1.13.0/recovery.go:1
func ginRecovery(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { recovers(func() { next.ServeHTTP(w, r) }) })
}

//line /vendor/github.com/labstack/echo/v4/middleware/recover.go:1
func echoRecovery(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { recovers(func() { next.ServeHTTP(w, r) }) })
}

// A ginContext is what a handler under Gin may use as its context.
type ginContext struct{ context.Context }

//line /github.com/gin-gonic/gin@v1.13.0/context.go:1
func (c *ginContext) Value(key any) any { return c.Context.Value(key) }
