# limit-2. With the cluster's CA for its callers, any service could act as an agent's client

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** With only the credential of `yard`, which may not submit, a caller committed a credit at `billing`.

**Cause.** `MutualTLS` checked the chain, and not whose certificate it was.

**Fix.** The handshake refuses any certificate that has a Keelwright role. We do not also refuse the CA at the start: an imported CA or an external issuer may rightly sign other certificates too.

**Test.** `TestNoCredentialOfAClusterCanCallTheAgent` (`internal/agent`).

**Cost.** A caller that used a client's credential as its certificate needs one of its own.
