# Deployment files that have been run

## Problem

The chart, the image and the units had only been linted. A review against their consumers' sources found that they
could not work as shipped.

| Fault | Fix |
|---|---|
| The disruption budget counted a rejoining replica as available, because budgets ignore `minReadySeconds` | `shadowtee ready` as the readiness probe |
| A `Localhost` AppArmor profile makes the kubelet reject the pod on a node without AppArmor | `Unconfined` by default. Omitting the field gives the runtime's profile, which forbids mounts. |
| No memory limit for workers, and no restart on a new `config` | A limit, and a checksum annotation |
| Top-level keys of `config` landed in the last worker's table | `config` comes first |
| The image had only PostgreSQL 15, and no locale | The PostgreSQL project's packages, and `locales-all` |
| Sandboxes left zombies under PID 1 | See below |
| The agent could not create `/run/shadowtee`, and preceded only tees with its own instance name | `RuntimeDirectory`, and a passive target |
| The alert on refusals missed those before a run's first scrape | It also fires for a new series that is not zero |

## Decisions

- **The probe is a command.** `/healthz` describes the whole cluster and a log node has no HTTP port. The command uses the
  role's own certificate, so no pod needs the administrator's.
- **The binary reaps orphans, not `tini`.** Users build their own images to add a service's runtime. A node cannot call
  `wait` for any child without taking statuses from Tokio, so as PID 1 it starts itself again as a child. That parent would
  keep the worker from enabling controllers in a delegated cgroup, so it is moved along; no machine with such a container was available to test that.
- **The test has no kubelet**, because no container runtime was available. A real API server admits the pods, the real controllers create
  them and enforce the budget, and a small runner executes them. `docs/operations.md` lists what that leaves out.
