WITH t AS (SELECT i, nullif(i*7%13,5) AS g, nullif('k'||i*31%997,'k7') AS s, (CASE WHEN i%11<>0 THEN (i*7919%20011-10000)/100.0 END)::numeric(12,2) AS m, (i%50*99999999999999999999.5)::numeric(38,3) AS w, (i*37%64/8.0)::float8 AS f, timestamp '2024-01-01'+i*37%1000*interval '1 hour' AS ts, ('c'||i%7)::char(4) AS c FROM generate_series(1,9000) i), u AS (SELECT j, nullif(j*3%17,2) AS g, nullif('k'||j*13%1500,'k13') AS s, (j%40/4.0)::numeric(8,3) AS m FROM generate_series(1,5000) j)
SELECT count(*), count(m), sum(i), sum(i::bigint), sum(m), avg(m), avg(i), min(m), max(m), min(s), max(c), min(ts), sum(w), max(w), sum(f), avg(f), max(f) FROM t
  --> int8,int8,int8,numeric,numeric,numeric,numeric,numeric,numeric,text,char,timestamp,numeric,numeric,float8,float8,float8 (9000|8182|40504500|40504500|729.50|0.08915912979711561965|4500.5000000000000000|-99.99|100.00|k0|c6  |2024-01-01 00:00:00|22049999999999999999889750.000|4899999999999999999975.500|35440.5|3.9378333333333333|7.875)
SELECT count(*), sum(m), avg(i), min(s), string_agg(s,','), stddev(m), bool_and(g>0), count(DISTINCT s) FROM t WHERE i<0
  --> int8,numeric,numeric,text,text,numeric,bool,int8 (0|null|null|null|null|null|null|0)
SELECT sum(9223372036854775807-i), sum(-9223372036854775807+i), avg(9223372036854775807-i), sum(m*w), sum(ts-timestamp '2024-01-01'), avg(ts-timestamp '2024-01-01') FROM t
  --> numeric,numeric,numeric,numeric,interval,interval (83010348331692941758500|-83010348331692941758500|9223372036854771307|1726387999999999999991368.06000|183024 days 102924:00:00|20 days 19:30:00)
SELECT g, sum(9223372036854775807-i), sum(w), min(w), sum(m/7), max(m/7), avg(w) FROM t GROUP BY g ORDER BY g
  --> int4,numeric,numeric,numeric,numeric,numeric,numeric 13 rows a3f9c636422180d3
SELECT stddev(m), stddev_pop(i), variance(m), var_pop(w), round(stddev(f)::numeric,9), round(corr(f,m)::numeric,9), round(covar_samp(f,m)::numeric,9), round(regr_slope(m,i)::numeric,9), bit_or(i), bit_and(i|8), bool_or(g>11), every(g>0) FROM t
  --> numeric,numeric,numeric,numeric,numeric,numeric,numeric,numeric,int4,int4,bool,bool (57.7681931707177834|2598.076195315808|3337.1641422093647481|2082499999999999999979175000000000000000052.062500|2.309184261|0.000961769|0.128299692|-0.000041266|16383|8|t|f)
SELECT g, s, count(*), sum(m), min(ts), max(c), round(var_pop(f)::numeric,6) FROM t GROUP BY g, s ORDER BY g, s
  --> int4,text,int8,numeric,timestamp,char,numeric 9000 rows 0ad669774a1cecd2
SELECT s, c, g, m, count(*) FROM t GROUP BY 1,2,3,4 ORDER BY 1 DESC, 2, 3 NULLS FIRST, 4 DESC NULLS LAST
  --> text,char,int4,numeric,int8 9000 rows 68b9a7b2dc24d6dd
SELECT w, f, m*2, ts-timestamp '2024-01-20', count(*) FROM t GROUP BY 1,2,3,4 ORDER BY 4 DESC, 1, 2 DESC, 3
  --> numeric,float8,numeric,interval,int8 9000 rows 19677fb446aa6aaf
SELECT round(m/7,0)/3, count(*) FROM t GROUP BY 1 ORDER BY 1
  --> numeric,int8 30 rows 46b7bf54cc98a3cf
SELECT g, sum(CASE WHEN g>6 THEN m ELSE 0 END), sum(coalesce(m,0)), sum(CASE WHEN g=1 THEN m WHEN g=2 THEN 0.125 END), sum(CASE WHEN m IS NULL THEN m ELSE 1 END), sum(CASE WHEN c='c1' THEN m ELSE -m END) FROM t GROUP BY g ORDER BY g
  --> int4,numeric,numeric,numeric,numeric,numeric 13 rows cebdf09562b37dc4
SELECT g, count(*) FILTER (WHERE m>0), sum(100/g) FILTER (WHERE g<>0), min(s) FILTER (WHERE i%1000=0) FROM t GROUP BY g ORDER BY g
  --> int4,int8,int8,text 13 rows 332231aaa3ae6508
SELECT count(DISTINCT s), count(DISTINCT g), sum(DISTINCT m), count(*), count(DISTINCT 100/g) FILTER (WHERE g>0), string_agg(DISTINCT c::text,',') FROM t
  --> int8,int8,numeric,int8,int8,text (996|12|729.50|9000|11|c0,c1,c2,c3,c4,c5,c6)
SELECT g, count(DISTINCT s), avg(DISTINCT f), sum(m) FROM t GROUP BY g ORDER BY g
  --> int4,int8,float8,numeric 13 rows 91e11fd4b974536c
SELECT s, string_agg(i::text,c ORDER BY m DESC, i), percentile_cont(0.3) WITHIN GROUP (ORDER BY f), percentile_disc(0.5) WITHIN GROUP (ORDER BY m DESC), mode() WITHIN GROUP (ORDER BY c) FROM t GROUP BY s ORDER BY s
  --> text,text,float8,numeric,char 997 rows 8c7a5f0151c10c49
SELECT DISTINCT g, c FROM t ORDER BY 2 DESC, 1
  --> int4,char 91 rows 9c3cc9bb413b1987
SELECT i, m FROM t ORDER BY m DESC, i LIMIT 5
  --> int4,numeric (11|null)(22|null)(33|null)(44|null)(55|null)
SELECT i, m FROM t ORDER BY m DESC NULLS LAST, i DESC LIMIT 5 OFFSET 700
  --> int4,numeric (5175|83.08)(4144|83.07)(2082|83.05)(1051|83.04)(20|83.03)
SELECT i, s FROM t ORDER BY s, f DESC, i LIMIT 3
  --> int4,text (4985|k0)(1994|k0)(6979|k0)
SELECT i FROM t ORDER BY repeat(c::text,9)||s DESC, -w, i
  --> int4 9000 rows 13e499bea0e2596a
SELECT i FROM t ORDER BY i LIMIT 0
  --> int4 
SELECT i FROM t ORDER BY i OFFSET 8997
  --> int4 (8998)(8999)(9000)
SELECT i FROM t LIMIT -1
  --> error 2201W
SELECT count(*) FROM t WHERE g<>0 AND 100/g>20 OR m IS NULL
  --> int8 (3336)
SELECT count(*) FILTER (WHERE m>1.005), count(*) FILTER (WHERE m=1), count(*) FILTER (WHERE i>=2.5), count(*) FILTER (WHERE i<99999999999), count(*) FILTER (WHERE c='c1'), count(*) FILTER (WHERE c>'c1'), count(*) FILTER (WHERE ts::date='2024-01-05'), count(*) FILTER (WHERE ts::date<='2024-01-05'), count(*) FILTER (WHERE w=0), count(*) FILTER (WHERE g NOT IN (1,2.5,3)), count(*) FILTER (WHERE s IN ('k1','k2',NULL)), count(*) FILTER (WHERE m IN (1,2.5,-3.333)) FROM t
  --> int8,int8,int8,int8,int8,int8,int8,int8,int8,int8,int8,int8 (4056|1|8998|9000|1286|6429|216|1080|180|6923|18|2)
SELECT i, CASE WHEN g=0 THEN -1 ELSE 100/g END, CASE WHEN i<3 THEN i*1000000000 ELSE i END, CASE WHEN m>0 THEN s WHEN g>3 THEN c END, coalesce(m,g,i), greatest(m,g), g>3 AND m>0, g>3 OR m>0, upper(s)||c FROM t ORDER BY 1
  --> int4,int4,int4,text,numeric,numeric,bool,bool,text 9000 rows e6ac09008c1b27e0
SELECT i, j FROM t JOIN u ON t.s=u.s AND t.g=u.g ORDER BY i, j
  --> int4,int4 1497 rows ef1600c5ed65faaf
SELECT i, j, upper(u.s), u.s IS NULL FROM t LEFT JOIN u ON t.s=u.s AND t.g<u.g-8 ORDER BY i, j
  --> int4,int4,text,bool 9878 rows 5fb9d87f1b34201c
SELECT i, j, t.c FROM t RIGHT JOIN u ON t.m=u.m AND i>j ORDER BY j, i
  --> int4,int4,char 5000 rows 699efe624b77b1bb
SELECT i, j, t.w, u.m FROM t FULL JOIN u ON i=j*3 AND t.g<>u.g ORDER BY i, j
  --> int4,int4,numeric,numeric 11541 rows 7f428a7d96fc88df
SELECT count(*), sum(i), sum(j) FROM t JOIN u ON t.g IS NOT DISTINCT FROM u.g AND i<100
  --> int8,int8,int8 (26769|1339645|66921625)
SELECT count(*), count(i), count(j) FROM (SELECT i, i/8990 AS k FROM t WHERE i%100=0) a FULL JOIN (SELECT j, j/9000 AS k FROM u) b ON a.k=b.k AND i=j+1*100 + 0*i
  --> int8,int8,int8 (5040|90|5000)
SELECT count(*), sum(i), sum(j) FROM (SELECT * FROM t WHERE i%30=0) a LEFT JOIN u ON i BETWEEN j*2 AND j*2+1 AND a.g>u.g
  --> int8,int8,int8 (300|1354500|189255)
SELECT count(*), sum(i) FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.s=t.s AND j>i)
  --> int8,int8 (4242|9112513)
SELECT count(*), sum(i) FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.m=t.m)
  --> int8,int8 (8983|40423966)
SELECT count(*), sum(i) FROM t WHERE i%30=0 AND NOT EXISTS (SELECT 1 FROM u WHERE j>i)
  --> int8,int8 (134|938670)
SELECT count(*) FROM t WHERE g NOT IN (SELECT g FROM u WHERE j<9)
  --> int8 (3462)
SELECT u.s, count(*), sum(t.m) FROM t JOIN u ON i%5000=j WHERE u.s LIKE 'k1%' GROUP BY 1 ORDER BY 1
  --> text,int8,numeric 610 rows fa5c61842701167e
SELECT (SELECT j FROM u WHERE j<i) FROM t
  --> error 21000
SELECT g, s FROM t INTERSECT SELECT g, s FROM u ORDER BY 1, 2
  --> int4,text 1633 rows 76d9be8cf4a92d17
SELECT s FROM u EXCEPT SELECT s FROM t ORDER BY 1
  --> text 504 rows 95b5f2d1ee298684
SELECT m FROM t UNION ALL SELECT m FROM u ORDER BY 1, 1 LIMIT 3
  --> numeric (-99.99)(-99.98)(-99.97)
SELECT i, row_number() OVER (PARTITION BY g ORDER BY m, i), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(m) OVER w, count(*) OVER (), avg(m) OVER (PARTITION BY s) FROM t WINDOW w AS (PARTITION BY g ORDER BY f DESC) ORDER BY i
  --> int4,int8,int8,int8,float8,float8,numeric,int8,numeric 9000 rows 2e8398e5c7cec0b5
SELECT i, ntile(7) OVER w, lag(m) OVER w, lead(s,2,'none') OVER w, lag(m,g,0) OVER w, first_value(m) OVER w, last_value(c) OVER w, nth_value(w,3) OVER w FROM t WINDOW w AS (PARTITION BY s ORDER BY i) ORDER BY i
  --> int4,int4,numeric,text,numeric,numeric,char,numeric 9000 rows c92882eab0346168
SELECT i, sum(m) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), max(s) OVER (w ROWS 100 PRECEDING), sum(w) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING), count(m) OVER (w ROWS BETWEEN 5 FOLLOWING AND 3 FOLLOWING), min(m) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), string_agg(c,'') OVER (w ROWS 2 PRECEDING), sum(i) FILTER (WHERE m>0) OVER w FROM t WINDOW w AS (PARTITION BY g ORDER BY i) ORDER BY i
  --> int4,numeric,text,numeric,int8,numeric,text,int8 9000 rows 2b59171549267e80
SELECT i, count(*) OVER (ORDER BY m RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING), sum(m) OVER (PARTITION BY c ORDER BY ts DESC RANGE interval '1 day' PRECEDING), sum(i) OVER (ORDER BY g GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY g NULLS FIRST RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM t ORDER BY i
  --> int4,int8,numeric,int8,int8 9000 rows 730d0e585cda171d
SELECT x FROM generate_series(timestamp '2024-01-31',timestamp '2024-04-30',interval '1 month') x
  --> timestamp (2024-01-31 00:00:00)(2024-02-29 00:00:00)(2024-03-29 00:00:00)(2024-04-29 00:00:00)
SELECT x FROM generate_series(2147483646,2147483647) x UNION ALL SELECT x FROM generate_series(5,1,-3) x
  --> int4 (2147483646)(2147483647)(5)(2)
SELECT i, round(m,1), round(m), trunc(m,1), ceil(m), floor(m), m::numeric(4,1), m::int, m::float8, (m*m*m*m)::float8 FROM t ORDER BY 1
  --> int4,numeric,numeric,numeric,numeric,numeric,numeric,int4,float8,float8 9000 rows 76fa8f0780238307
SELECT i, s LIKE '%1', s LIKE 'k1%', s LIKE '%11%', repeat(s,4)||'é' LIKE '%7k_7k%_', repeat(s,5) LIKE '%12k12k12k1%2', s ILIKE 'K%1%2%', substring('é'||s,3,2), length(s||'é') FROM t ORDER BY 1
  --> int4,bool,bool,bool,bool,bool,bool,text,int4 9000 rows f68b61cb451ba07d
SELECT CASE WHEN i>6000 AND i%2=0 THEN w*1 WHEN i%3=0 THEN 4611686018427387.904+g ELSE g*1.000 END AS k, count(*) FROM t GROUP BY 1 ORDER BY 1
  --> numeric,int8 49 rows 75df8a903548d0e2
SELECT i/7-900, CASE WHEN i>8500 THEN i::bigint*i*i ELSE -i/3000 END, count(*) FROM t GROUP BY 1, 2 ORDER BY 1, 2
  --> int4,int8,int8 1717 rows 40ae2fc12ca049d4
SELECT i, j FROM t JOIN u ON i-4500=j%100-50 AND t.c::text='c'||j%9 ORDER BY 1, 2
  --> int4,int4 557 rows d622d01ce84a8762
SELECT i, row_number() OVER (PARTITION BY c ORDER BY m, i), rank() OVER w, dense_rank() OVER w FROM t WINDOW w AS (PARTITION BY g ORDER BY f DESC) ORDER BY i
  --> int4,int8,int8,int8 9000 rows 73126e847e49ab21
WITH t AS (SELECT i, i/21000 AS p, i/9000 AS wide, i/7 AS narrow, nullif(i*7919%1009,3) AS v, 'k'||i*31%997 AS s FROM generate_series(1,30000) i)
SELECT i, sum(v) OVER w, max(s) OVER (w ROWS BETWEEN 9000 PRECEDING AND 5000 PRECEDING), avg(v) OVER (w ROWS BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING), count(v) OVER (w ROWS BETWEEN 13000 PRECEDING AND 10 FOLLOWING) FROM t WINDOW w AS (PARTITION BY p ORDER BY i) ORDER BY i
  --> int4,int8,text,numeric,int8 30000 rows 41f416c40a61c505
SELECT i, lag(s,5000,'none') OVER w, lead(v,v*9) OVER w, nth_value(s,8200) OVER w, last_value(i) OVER (w ROWS BETWEEN 1 FOLLOWING AND 9000 FOLLOWING), ntile(11) OVER w, string_agg(s,'') OVER (w ROWS 2 PRECEDING) FROM t WINDOW w AS (PARTITION BY p ORDER BY i) ORDER BY i
  --> int4,text,int4,text,int4,int4,text 30000 rows 1bf0b1f0beedf9b1
SELECT i, rank() OVER w, dense_rank() OVER w, cume_dist() OVER w, percent_rank() OVER w, sum(v) OVER w, sum(v) OVER (w GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), sum(v) OVER (w RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) FROM t WINDOW w AS (ORDER BY wide DESC) ORDER BY i
  --> int4,int8,int8,float8,float8,int8,int8,int8 30000 rows 5497caeae8e005e2
SELECT i, count(v) OVER (w RANGE BETWEEN 700 PRECEDING AND 650 PRECEDING), sum(v) OVER (w GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), min(s) OVER (w RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP) FROM t WINDOW w AS (PARTITION BY p ORDER BY narrow) ORDER BY i
  --> int4,int8,int8,text 30000 rows 9afc56269cb4644a
SELECT p, max(CASE WHEN i>25000 THEN 1e20*i ELSE i END), min(v*1.5), percentile_cont(0.37) WITHIN GROUP (ORDER BY v), percentile_disc(0.5) WITHIN GROUP (ORDER BY s DESC), mode() WITHIN GROUP (ORDER BY v) FROM t GROUP BY p ORDER BY p
  --> int4,numeric,numeric,float8,text,int4 (0|20999|0.0|374|k547|1)(1|3000000000000000000000000|0.0|373|k547|0)
