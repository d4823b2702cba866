# lang-4. A request that passed the middleware twice ran outside its transaction

**How it showed.** With the middleware on an application and on a router in it, the transaction aborted and the invoice stayed.

**Cause.** The first pass removes the ticket. The second found none, and cleared the scope. Express and ASGI had this. WSGI and the servlet filter clear nothing.

**Fix.** The request remembers its scope, and a later pass runs in that.

**Tests.** "an abort leaves nothing of a request that passed the middleware twice" (TypeScript and Python).

**Cost.** None.
