# A server was ready while every route refused

**Found by** a developer (a model).

**How it showed.** With every pull held up after a cold start, a server said that it was ready after 10 s.

**Cause.** [The bound](../decisions/ready-means-ready.md) that keeps one stuck route from emptying the balancer also held when all were stuck.

**Fix.** When the bound is reached and every route is starting, the server tries a bucket, and goes on waiting if that refuses.

**A first draft** went by the config alone. That would have kept serving servers out of the balancer if the control plane stopped before it had heard of their pulls.

**Cost.** If a cluster's only route is stuck, its restarted servers are not ready, though they could create a bucket. While only some routes are stuck a server is ready, by design.

**Tests.** `TestAServerIsNotReadyWhileEveryRouteRefuses`, `TestAServerIsReadyOnceItsRoutesHavePulledWithoutTheControlPlane`.
