WITH t AS (SELECT i, i % 3 AS g, (CASE WHEN i % 11 <> 0 THEN (i * 7919 % 1009 - 400)::float8 / 7 * (CASE WHEN i % 97 = 0 THEN 1e9 ELSE 1 END)::float8 END) AS x, round((i * 31 % 5)::numeric, i * i % 7) AS n, CASE i % 5 WHEN 0 THEN interval '1 day' WHEN 1 THEN interval '24 hours' WHEN 2 THEN interval '30 days' ELSE interval '1 month' END AS span, CASE WHEN i * i % 7 < 2 THEN '-0'::float8 ELSE 0 END AS z FROM generate_series(1, 13000) i)
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (ORDER BY i) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows d583db3ed5a0d72a
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (PARTITION BY g ORDER BY i DESC) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows 81c90f2fd558b0a9
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (ORDER BY i ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows a84a421978c20b60
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (ORDER BY i ROWS 60 PRECEDING) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows 0ce463367e204e4f
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (ORDER BY i ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows 6f72ebb50e6539eb
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (ORDER BY i ROWS BETWEEN UNBOUNDED PRECEDING AND 5000 PRECEDING) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows df2632a5416b1f81
SELECT sum(x) OVER w, sum(x::real) OVER w, avg(x) FILTER (WHERE g > 0) OVER w, stddev(x) OVER w, covar_pop(x, i) OVER w, min(n) OVER w, max(n) OVER w, (max(span) OVER w)::text, (min(span) OVER w)::text, max(z) OVER w FROM t WINDOW w AS (ORDER BY i ROWS BETWEEN 20 PRECEDING AND 20 FOLLOWING EXCLUDE CURRENT ROW) ORDER BY i
  --> float8,float4,float8,float8,float8,numeric,numeric,text,text,float8 13000 rows 5f980896b9381777
SELECT sum(x) OVER (ORDER BY i ROWS 4500 PRECEDING) FROM t WHERE i < 6000 ORDER BY i
  --> float8 5999 rows a84a38937cc63bd3
SELECT max(n) OVER w, min(z) OVER w FROM (SELECT i, CASE WHEN i % 900 = 0 THEN round(1.0, i / 900) END AS n, CASE WHEN i % 900 = 0 THEN z END AS z FROM t) s WINDOW w AS (ORDER BY i ROWS BETWEEN 9000 PRECEDING AND 700 FOLLOWING) ORDER BY i
  --> numeric,float8 13000 rows d6491c614780f746
SELECT g, min(n ORDER BY i), max(n ORDER BY i DESC), max(span ORDER BY i DESC)::text, min(z ORDER BY i DESC), var_pop(x ORDER BY i) FROM t GROUP BY g ORDER BY g
  --> int4,numeric,numeric,text,float8,float8 (0|0.0000|4.0000|1 mon|0|2.228172852576452e+19)(1|0.0|4.00|1 mon|-0|2.015453851899038e+19)(2|0.00|4|30 days|0|1.893988012623954e+19)
SELECT min(v), max(v), greatest(1.0, 1.00), least(1.00, 1.0) FROM (VALUES (1.0), (1.00), (2.000), (2.0)) s(v)
  --> numeric,numeric,numeric,numeric (1.00|2.0|1.0|1.00)
