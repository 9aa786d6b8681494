# The promises, checked again

[The check](../experiments/promise-check/README.md) is being repeated against [the list of promises](../docs/promise-list.md). Its results will stand here.
